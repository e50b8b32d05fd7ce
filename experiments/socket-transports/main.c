#include "probe.h"
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

/* Loss is a socket filter that drops received packets at random, so it needs no privileges and affects no other socket. */
void configure_socket(const struct options *options, int descriptor) {
    int enabled = 1;
    if (options->transport != UDP) {
        REQUIRE(setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) == 0);
    }
    if (options->loss_fraction > 0) {
        struct sock_filter instructions[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM),
            BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, (uint32_t)(options->loss_fraction * UINT32_MAX), 1, 0),
            BPF_STMT(BPF_RET | BPF_K, 0),
            BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
        };
        struct sock_fprog program = {4, instructions};
        REQUIRE(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0);
    }
}

static void pin_to_cpu(int cpu) {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(cpu, &cpus);
    REQUIRE(sched_setaffinity(0, sizeof cpus, &cpus) == 0);
}

int main(int count, char **arguments) {
    if (count != 8) {
        fputs("usage: probe epoll|uring|udp CLIENTS FRAME_BYTES LOSS_FRACTION SECONDS SERVER_CPU CLIENT_CPU\n", stderr);
        return 2;
    }
    struct options options = {
        .transport = !strcmp(arguments[1], "udp") ? UDP : !strcmp(arguments[1], "uring") ? TCP_URING : TCP_EPOLL,
        .client_count = atoi(arguments[2]),
        .frame_bytes = atoi(arguments[3]),
        .loss_fraction = atof(arguments[4]),
        .tick_count = WARMUP_TICKS + 20 * atoi(arguments[5]),
        .address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}},
        .start_ns = get_time_ns(CLOCK_MONOTONIC) + 500 * MILLISECOND_NS,
    };
    REQUIRE(options.client_count > 0 && options.client_count <= MAX_CLIENTS);
    REQUIRE(options.frame_bytes >= (int)sizeof(struct frame_header) && options.frame_bytes <= MAX_FRAME_BYTES);
    int listener = socket(AF_INET, options.transport == UDP ? SOCK_DGRAM : SOCK_STREAM, 0);
    socklen_t length = sizeof options.address;
    REQUIRE(bind(listener, (struct sockaddr *)&options.address, length) == 0);
    REQUIRE(getsockname(listener, (struct sockaddr *)&options.address, &length) == 0);
    REQUIRE(options.transport == UDP || listen(listener, MAX_CLIENTS) == 0);
    if (fork() == 0) {
        pin_to_cpu(atoi(arguments[7]));
        run_clients(&options);
        return 0;
    }
    pin_to_cpu(atoi(arguments[6]));
    run_server(&options, listener);
    int status;
    wait(&status);
    return status != 0;
}
