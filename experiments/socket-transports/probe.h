#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define TICK_NS 50000000LL
#define MILLISECOND_NS 1000000LL
#define MAX_CLIENTS 8192
#define MAX_FRAME_BYTES 1400
#define FRAME_WINDOW 64
#define WARMUP_TICKS 20

#define REQUIRE(condition) \
    do { if (!(condition)) { perror(#condition); exit(1); } } while (0)

enum transport { TCP_EPOLL, TCP_URING, UDP };

struct options {
    enum transport transport;
    int client_count, frame_bytes, tick_count;
    double loss_fraction;
    struct sockaddr_in address;
    int64_t start_ns;
};

/* Over UDP, an input stands for every unacknowledged input up to its sequence, which would be repeated in it. */
struct input { uint32_t client_index, sequence, delivered_frame; };

/* The start of a frame. The rest is padding. */
struct frame_header { uint32_t sequence, applied_input; };

static inline int64_t get_time_ns(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static inline void sleep_until(int64_t time_ns) {
    struct timespec time = {time_ns / 1000000000LL, time_ns % 1000000000LL};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

void configure_socket(const struct options *options, int descriptor);
void run_server(const struct options *options, int listener);
void run_clients(const struct options *options);
