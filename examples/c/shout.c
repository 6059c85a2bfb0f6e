/* A service in C. `loud` answers at once, and `relay` by a call of its own.
 *
 *     cc shout.c -I../../crates/c/include -L../../target/release -loncue_c -o shout
 *     ./shout attach.sock 127.0.0.1:7400
 */
#include <ctype.h>
#include <signal.h>
#include <stdio.h>

#include "oncue.h"

static oncue_service *service;
static const oncue_method *greet;

static void loud(void *data, oncue_request *request) {
    (void)data;
    oncue_bytes body = oncue_request_body(request);
    const unsigned char *letters = body.data;
    char answer[256];
    if (body.size > sizeof answer) {
        oncue_fail(request, "that is too long to shout; send 256 bytes at most");
        return;
    }
    for (size_t at = 0; at < body.size; at++) answer[at] = (char)toupper(letters[at]);
    oncue_respond(request, (oncue_bytes){answer, body.size});
}

static void relayed(void *request, oncue_outcome outcome, oncue_bytes bytes) {
    if (outcome == ONCUE_OK) oncue_respond(request, bytes);
    else oncue_fail(request, "hello did not answer; check that it is running");
}

/* The handler returns at once, and the core goes to other work until the answer comes. */
static void relay(void *shard, oncue_request *request) {
    oncue_call_start(oncue_request_client(request), shard, greet, oncue_request_body(request),
                     relayed, request);
}

static void stop(int number) {
    (void)number;
    oncue_service_stop(service);
}

int main(int count, char **arguments) {
    if (count != 3) {
        fprintf(stderr, "usage: shout SOCKET HOSTS_OF_HELLO\n");
        return 2;
    }
    service = oncue_service_new("shout", arguments[1]);
    greet = oncue_method_read("hello", "greet");
    oncue_client *client = oncue_service_client(service);
    oncue_shard *shard = oncue_shard_new(client, arguments[2]);
    signal(SIGTERM, stop);

    int failed = !shard ||
                 oncue_service_handle(service, oncue_method_read("shout", "loud"), loud, NULL) ||
                 oncue_service_handle(service, oncue_method_read("shout", "relay"), relay, shard) ||
                 oncue_service_run(service);
    if (failed) fprintf(stderr, "shout: %s\n", oncue_error());
    return failed;
}
