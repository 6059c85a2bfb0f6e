// endings SECRET ADDRESS: makes a call from each kind of destructor, after one in the usual way.
#include <oncue.h>
#include <pthread.h>

#include <cstdio>
#include <cstdlib>
#include <thread>

static oncue_client *client;
static oncue_shard *shard;

static void call(const char *from) {
    oncue_bytes answer;
    oncue_outcome outcome = oncue_call(client, shard, oncue_method_read("hello", "greet"), {}, &answer);
    if (outcome == ONCUE_OK && !oncue_shard_new(client, "nonsense") && *oncue_error()) std::puts(from);
    oncue_bytes_free(answer);
}

struct Caller {
    const char *from;
    ~Caller() { call(from); }
};

int main(int, char **words) {
    client = oncue_client_with_timeout_us(oncue_client_new("127.0.0.1:0", words[1]), 30000000);
    shard = oncue_shard_new(client, words[2]);
    std::thread([] {
        thread_local Caller last{"thread_local"};
        pthread_key_t key;
        pthread_key_create(&key, [](void *) { call("key"); });
        pthread_setspecific(key, &last);
        call("thread");
    }).join();
    static Caller last{"static"};
    std::atexit([] { call("atexit"); });
    call("main");
}
