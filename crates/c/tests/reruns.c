/* Runs a service that finds no host, and so warns. Then a child does the same. */
#define _POSIX_C_SOURCE 200809L
#include <oncue.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

static oncue_service *service;

static void stop(int number) {
    (void)number;
    oncue_service_stop(service);
}

static void run(const char *socket_path) {
    service = oncue_service_new("reruns", socket_path);
    signal(SIGALRM, stop);
    alarm(3);
    oncue_service_run(service);
}

int main(void) {
    run("parent.sock");
    if (fork() == 0) run("child.sock");
    wait(NULL);
    return 0;
}
