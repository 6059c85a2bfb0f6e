/* A service whose only handler forks. The child tries its parent's clients, and outlives it. */
#define _POSIX_C_SOURCE 200809L
#include <oncue.h>
#include <stdio.h>
#include <unistd.h>

static oncue_client *clients[2];
static oncue_shard *shards[2];
static const oncue_method *method;

static void try_clients(void) {
    for (int i = 0; i < 2; i++) {
        oncue_bytes nothing = {NULL, 0}, answer;
        int outcome = oncue_call(clients[i], shards[i], method, nothing, &answer);
        oncue_client_free(clients[i]);
        dprintf(1, "%d %.*s\n", outcome, (int)answer.size, (const char *)answer.data);
    }
}

static void split(void *data, oncue_request *request) {
    (void)data;
    if (fork() == 0) {
        alarm(120);
        try_clients();
        _exit(getchar());
    }
    oncue_fail(request, "forked");
}

int main(int count, char **arguments) {
    if (count != 4) return 2;
    oncue_service *service = oncue_service_new("forks", arguments[1]);
    method = oncue_method_write("forks", "split");
    clients[0] = oncue_service_client(service);
    clients[1] = oncue_client_new("127.0.0.1:0", arguments[2]);
    for (int i = 0; i < 2; i++) shards[i] = oncue_shard_new(clients[i], arguments[3]);
    return oncue_service_handle(service, method, split, NULL) || oncue_service_run(service);
}
