/* oncue for C and C++: services that attach to a host, and clients. See docs/attached.md.
 *
 * Build the library with `cargo build --release -p oncue-c`, and link with -loncue_c.
 *
 * A function that can fail returns NULL or -1, and oncue_error() then says why. Strings are UTF-8
 * and end in a zero. Every function may be called from any thread. No pointer may be NULL unless
 * that is said, and no callback may throw or longjmp.
 *
 * A child of fork() must make its own client. A call on its parent's ends at once, with an error.
 */
#ifndef ONCUE_H
#define ONCUE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct oncue_method oncue_method;
typedef struct oncue_service oncue_service;
typedef struct oncue_request oncue_request;
typedef struct oncue_client oncue_client;
typedef struct oncue_shard oncue_shard;

/* At most 4 MiB and 64 KiB. `data` may be NULL if `size` is 0. */
typedef struct {
    const void *data;
    size_t size;
} oncue_bytes;

/* Why this thread's last failed call failed, and what to change. Valid until the next one fails. */
const char *oncue_error(void);

/* ---- Methods. Declare each once: it lasts as long as the process. ---- */

/* A read may be hedged and retried, so it can run more than once. */
const oncue_method *oncue_method_read(const char *service, const char *name);

/* A write runs at most once. */
const oncue_method *oncue_method_write(const char *service, const char *name);

/* ---- Services ---- */

/* Runs on a worker that has one of the host's cores, so it must not block. Several run at once.
 * It owns `request`, and must end it exactly once, now or later from any thread. */
typedef void (*oncue_handler)(void *data, oncue_request *request);

/* A service for the host that listens at `socket_path`. */
oncue_service *oncue_service_new(const char *name, const char *socket_path);

/* Adds a method, before oncue_service_run. `data` may be NULL. */
int oncue_service_handle(oncue_service *service, const oncue_method *method, oncue_handler handler,
                         void *data);

/* Attaches and serves, waiting for the host whenever there is none. Returns 0 once a newer process
 * has taken over or oncue_service_stop was called, and every request is answered. Returns -1 if
 * the host refuses it or a handler hangs; the process should then exit.
 *
 * It installs a handler for SIGURG, which also calls the one that was there before, such as Go's.
 * It writes warnings to standard error. */
int oncue_service_run(oncue_service *service);

/* Safe in a signal handler. */
void oncue_service_stop(oncue_service *service);

/* A new client whose calls leave by the host's link. They are busy while there is no host. */
oncue_client *oncue_service_client(const oncue_service *service);

/* Not while it runs. */
void oncue_service_free(oncue_service *service);

/* ---- Requests. What these give is valid until the request is ended. ---- */

oncue_bytes oncue_request_body(const oncue_request *request);

/* How long its caller will still wait. */
uint64_t oncue_request_time_left_us(const oncue_request *request);

/* The W3C headers, or NULL if the call has no trace context. */
const char *oncue_request_traceparent(const oncue_request *request);
const char *oncue_request_tracestate(const oncue_request *request);

/* A client whose calls have this request's deadline, page and trace context. Do not free it. */
const oncue_client *oncue_request_client(const oncue_request *request);

/* Each of these three ends the request, and frees it. They copy what they are given. */
void oncue_respond(oncue_request *request, oncue_bytes response);
void oncue_fail(oncue_request *request, const char *message);

/* Says that the handler has changed nothing, and that another replica may do better. */
void oncue_decline(oncue_request *request);

/* ---- Clients ---- */

typedef enum {
    ONCUE_OK = 0,      /* the bytes are the response */
    ONCUE_ERROR = 1,   /* the answer was an error, and the bytes are its text, with no zero */
    ONCUE_BUSY = 2,    /* refused: a write has not run, and never will */
    ONCUE_TIMEOUT = 3  /* no answer in time: a write may have run, once */
} oncue_outcome;

/* Called exactly once for each call, on any thread, perhaps before oncue_call_start returns. It
 * must not block. `bytes` are valid until it returns. */
typedef void (*oncue_callback)(void *data, oncue_outcome outcome, oncue_bytes bytes);

/* A client with a UDP port and two threads of its own. `listen` is such as "0.0.0.0:0". */
oncue_client *oncue_client_new(const char *listen, const char *secret_path);

/* A new client like `client`, whose calls have this long instead of 20 ms. */
oncue_client *oncue_client_with_timeout_us(const oncue_client *client, uint64_t timeout_us);

/* A new client like `client`, whose calls carry this trace context. `tracestate` may be NULL. */
oncue_client *oncue_client_with_trace(const oncue_client *client, const char *traceparent,
                                      const char *tracestate);

/* When the last client from one oncue_client_new is freed, its open calls end as timeouts. */
void oncue_client_free(oncue_client *client);

/* The one to eight hosts that can answer for a shard, such as "10.0.0.1:7400,10.0.0.2:7400". Make
 * it once. It serves every client that comes from the same oncue_client_new or the same service. */
oncue_shard *oncue_shard_new(const oncue_client *client, const char *replicas);
void oncue_shard_free(oncue_shard *shard);

/* Starts a call, with a copy of `request`. `data` may be NULL. */
void oncue_call_start(const oncue_client *client, const oncue_shard *shard,
                      const oncue_method *method, oncue_bytes request, oncue_callback callback,
                      void *data);

/* Makes a call and waits for it, so it is not for handlers or callbacks. Whatever the outcome,
 * give `*answer` to oncue_bytes_free. */
oncue_outcome oncue_call(const oncue_client *client, const oncue_shard *shard,
                         const oncue_method *method, oncue_bytes request, oncue_bytes *answer);
void oncue_bytes_free(oncue_bytes answer);

#ifdef __cplusplus
}
#endif

#endif
