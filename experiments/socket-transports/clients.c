#include "probe.h"
#include <string.h>
#include <sys/epoll.h>

#define BUCKET_NS 100000
#define BUCKET_COUNT 50000

static struct client {
    int descriptor, buffered_bytes;
    uint32_t sent_input, visible_input, delivered_frame;
    struct frame_header window[FRAME_WINDOW];
    char buffer[MAX_FRAME_BYTES];
} clients[MAX_CLIENTS];

static const struct options *options;
static int64_t latency_counts[BUCKET_COUNT], sample_count;

/* Phases are spread evenly, and are unrelated to the order in which the server sends. */
static int get_client_index(int64_t slot) { return slot * 7919 % options->client_count; }
static int64_t phases_ns[MAX_CLIENTS];

/* Frames are delivered in order and without gaps, as the first tier requires. */
static void receive_frame(int index, struct frame_header header) {
    struct client *client = &clients[index];
    client->window[header.sequence % FRAME_WINDOW] = header;
    int64_t now_ns = get_time_ns(CLOCK_MONOTONIC);
    while ((header = client->window[(client->delivered_frame + 1) % FRAME_WINDOW]).sequence == client->delivered_frame + 1) {
        client->delivered_frame++;
        for (; client->visible_input < header.applied_input; client->visible_input++) {
            int64_t bucket = (now_ns - options->start_ns - phases_ns[index] - client->visible_input * TICK_NS) / BUCKET_NS;
            REQUIRE(bucket >= 0);
            if (client->visible_input >= WARMUP_TICKS) {
                latency_counts[bucket < BUCKET_COUNT ? bucket : BUCKET_COUNT - 1]++;
                sample_count++;
            }
        }
    }
}

static void read_frames(int epoll_descriptor) {
    struct epoll_event events[32];
    int count = epoll_wait(epoll_descriptor, events, 32, 0);
    for (int event_index = 0; event_index < count; event_index++) {
        struct client *client = &clients[events[event_index].data.u32];
        int length = recv(client->descriptor, client->buffer + client->buffered_bytes,
                          options->frame_bytes - client->buffered_bytes, MSG_DONTWAIT);
        if (length > 0 && (client->buffered_bytes += length) == options->frame_bytes) {
            struct frame_header header;
            memcpy(&header, client->buffer, sizeof header);
            client->buffered_bytes = 0;
            receive_frame(events[event_index].data.u32, header);
        }
    }
}

static double find_percentile_ms(double fraction) {
    int bucket = 0;
    for (int64_t total = latency_counts[0]; total < fraction * sample_count; total += latency_counts[++bucket]) {}
    return (double)bucket * BUCKET_NS / MILLISECOND_NS;
}

/* The loop spins, so the server never pays for waking a client, as with clients on other machines. */
void run_clients(const struct options *run_options) {
    options = run_options;
    int epoll_descriptor = epoll_create1(0);
    for (int index = 0; index < options->client_count; index++) {
        int descriptor = clients[index].descriptor = socket(AF_INET, options->transport == UDP ? SOCK_DGRAM : SOCK_STREAM, 0);
        REQUIRE(connect(descriptor, (struct sockaddr *)&options->address, sizeof options->address) == 0);
        configure_socket(options, descriptor);
        REQUIRE(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN, {.u32 = index}}) == 0);
        phases_ns[get_client_index(index)] = index * TICK_NS / options->client_count;
    }
    for (int64_t slot = 0; slot < (int64_t)options->client_count * (options->tick_count + 2); slot++) {
        int index = get_client_index(slot);
        struct client *client = &clients[index];
        while (get_time_ns(CLOCK_MONOTONIC) < options->start_ns + phases_ns[index] + client->sent_input * TICK_NS) {
            read_frames(epoll_descriptor);
        }
        struct input input = {index, ++client->sent_input, client->delivered_frame};
        REQUIRE(send(client->descriptor, &input, sizeof input, MSG_DONTWAIT) == sizeof input);
    }
    printf("p50_ms=%.1f p99_ms=%.1f p999_ms=%.1f visible=%.4f\n", find_percentile_ms(0.5), find_percentile_ms(0.99),
           find_percentile_ms(0.999), (double)sample_count / options->client_count / (options->tick_count - WARMUP_TICKS));
}
