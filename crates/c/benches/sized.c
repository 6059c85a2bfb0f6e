/* The C side of interfaces.rs. A request starts with the size of the response that it wants.
 *
 *   sized SOCKET                               attaches as the service "attached"
 *   sized SECRET ADDRESS IN OUT CALLS          calls "linked", and prints each call's nanoseconds
 */
#include <oncue.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static char memory[4 << 20];

static void answer(void *data, oncue_request *request) {
    uint32_t size;
    memcpy(&size, oncue_request_body(request).data, sizeof size);
    oncue_respond(request, (oncue_bytes){data, size});
}

static long long now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

int main(int count, char **words) {
    if (count == 2) {
        oncue_service *service = oncue_service_new("attached", words[1]);
        oncue_service_handle(service, oncue_method_read("attached", "get"), answer, memory);
        return oncue_service_run(service);
    }
    oncue_client *host = oncue_client_new("127.0.0.1:0", words[1]);
    oncue_client *client = oncue_client_with_timeout_us(host, 1000000);
    oncue_shard *shard = oncue_shard_new(client, words[2]);
    const oncue_method *method = oncue_method_read("linked", "get");
    oncue_bytes request = {memory, atoi(words[3])}, response;
    uint32_t size = atoi(words[4]);
    memcpy(memory, &size, sizeof size);
    for (int calls = atoi(words[5]); calls > 0; calls--) {
        long long began_ns = now_ns();
        if (oncue_call(client, shard, method, request, &response) || response.size != size) {
            return 1;
        }
        oncue_bytes_free(response);
        printf("%lld\n", now_ns() - began_ns);
    }
    return 0;
}
