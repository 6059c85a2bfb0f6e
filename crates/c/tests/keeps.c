/* keeps SOCKET: keeps its first request until its caller has given up and the service is stopping,
 * and then for a while. It fails if the run returns before that request has ended. */
#define _POSIX_C_SOURCE 200809L
#include <oncue.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

static oncue_service *service;
static atomic_bool has_one, is_ending;

static void *keep(void *request) {
    while (oncue_request_time_left_us(request) > 0) sleep(1);
    oncue_service_stop(service);
    sleep(2);
    is_ending = 1;
    oncue_decline(request);
    return NULL;
}

static void handle(void *data, oncue_request *request) {
    pthread_t thread;
    (void)data;
    if (atomic_exchange(&has_one, 1)) oncue_decline(request);
    else pthread_create(&thread, NULL, keep, request);
}

int main(int count, char **words) {
    (void)count;
    service = oncue_service_new("keeps", words[1]);
    oncue_service_handle(service, oncue_method_read("keeps", "read"), handle, NULL);
    return oncue_service_run(service) != 0 || !is_ending;
}
