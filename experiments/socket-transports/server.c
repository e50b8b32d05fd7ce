#include "probe.h"
#include <liburing.h>
#include <string.h>
#include <sys/epoll.h>

#define BATCH_SIZE 96
#define READ_BYTES 120
#define BUFFER_COUNT 4096
#define RESEND_DELAY_NS (3 * MILLISECOND_NS)
#define SEND_TAG UINT64_MAX

static struct connection {
    int descriptor;
    uint32_t received_bytes, applied_input, sent_frame;
    int64_t sent_ns;
    struct sockaddr_in address;
} connections[MAX_CLIENTS];

static const struct options *options;
static uint32_t applied_inputs[FRAME_WINDOW][MAX_CLIENTS];
static int epoll_descriptor, udp_descriptor, queued_count;
static struct io_uring ring;
static struct io_uring_buf_ring *buffer_ring;
static char read_buffers[BUFFER_COUNT][READ_BYTES], frames[BATCH_SIZE][MAX_FRAME_BYTES];
static struct mmsghdr datagrams[BATCH_SIZE];
static struct iovec vectors[BATCH_SIZE];

static void count_stream_bytes(struct connection *connection, int byte_count) {
    connection->received_bytes += byte_count > 0 ? byte_count : 0;
    connection->applied_input = connection->received_bytes / sizeof(struct input);
}

static void flush_frames(void) {
    if (options->transport == UDP && queued_count > 0) {
        REQUIRE(sendmmsg(udp_descriptor, datagrams, queued_count, 0) == queued_count);
    } else if (options->transport == TCP_URING && queued_count > 0) {
        REQUIRE(io_uring_submit(&ring) >= 0);
    }
    queued_count = 0;
}

static void send_frame(int index, uint32_t sequence) {
    struct connection *connection = &connections[index];
    struct frame_header header = {sequence, applied_inputs[sequence % FRAME_WINDOW][index]};
    char *frame = memcpy(frames[queued_count], &header, sizeof header);
    if (options->transport == TCP_EPOLL) {
        REQUIRE(send(connection->descriptor, frame, options->frame_bytes, MSG_DONTWAIT) == options->frame_bytes);
        return;
    }
    if (options->transport == TCP_URING) {
        struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
        io_uring_prep_send(entry, index, frame, options->frame_bytes, MSG_DONTWAIT);
        entry->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
        entry->user_data = SEND_TAG;
    } else {
        vectors[queued_count] = (struct iovec){frame, options->frame_bytes};
        datagrams[queued_count].msg_hdr = (struct msghdr){
            .msg_name = &connection->address, .msg_namelen = sizeof connection->address,
            .msg_iov = &vectors[queued_count], .msg_iovlen = 1};
    }
    if (++queued_count == BATCH_SIZE) {
        flush_frames();
    }
}

static void read_epoll(void) {
    static struct epoll_event events[MAX_CLIENTS];
    int count = epoll_wait(epoll_descriptor, events, MAX_CLIENTS, 0);
    for (int index = 0; index < count; index++) {
        struct connection *connection = events[index].data.ptr;
        count_stream_bytes(connection, recv(connection->descriptor, read_buffers[0], READ_BYTES, MSG_DONTWAIT));
    }
}

static void provide_buffer(int buffer_id) {
    io_uring_buf_ring_add(buffer_ring, read_buffers[buffer_id], READ_BYTES, buffer_id, BUFFER_COUNT - 1, 0);
    io_uring_buf_ring_advance(buffer_ring, 1);
}

static void read_uring(void) {
    struct io_uring_cqe *completion;
    int count;
    do {
        io_uring_get_events(&ring);
        unsigned head;
        count = 0;
        io_uring_for_each_cqe(&ring, head, completion) {
            REQUIRE(completion->user_data != SEND_TAG && completion->res > 0);
            count_stream_bytes(&connections[completion->user_data], completion->res);
            provide_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT);
            count++;
        }
        io_uring_cq_advance(&ring, count);
    } while (count >= 16); /* One call runs a bounded number of deferred receives. */
}

/* Each input acknowledges frames. The first missing frame is resent once it has had time to arrive. */
static void read_udp(void) {
    struct input inputs[BATCH_SIZE];
    struct sockaddr_in addresses[BATCH_SIZE];
    struct iovec input_vectors[BATCH_SIZE];
    struct mmsghdr messages[BATCH_SIZE];
    int count;
    do {
        for (int index = 0; index < BATCH_SIZE; index++) {
            input_vectors[index] = (struct iovec){&inputs[index], sizeof(struct input)};
            messages[index].msg_hdr = (struct msghdr){
                .msg_name = &addresses[index], .msg_namelen = sizeof addresses[index],
                .msg_iov = &input_vectors[index], .msg_iovlen = 1};
        }
        count = recvmmsg(udp_descriptor, messages, BATCH_SIZE, MSG_DONTWAIT, NULL);
        int64_t now_ns = get_time_ns(CLOCK_MONOTONIC);
        for (int index = 0; index < count; index++) {
            struct connection *connection = &connections[inputs[index].client_index];
            connection->address = addresses[index];
            connection->applied_input = inputs[index].sequence;
            uint32_t missing = inputs[index].delivered_frame + 1;
            if (missing < connection->sent_frame
                    || (missing == connection->sent_frame && now_ns - connection->sent_ns > RESEND_DELAY_NS)) {
                send_frame(inputs[index].client_index, missing);
            }
        }
        flush_frames();
    } while (count == BATCH_SIZE);
}

static void open_uring(void) {
    struct io_uring_params parameters = {
        .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_CQSIZE,
        .cq_entries = 2 * MAX_CLIENTS};
    REQUIRE(io_uring_queue_init_params(128, &ring, &parameters) == 0);
    buffer_ring = aligned_alloc(4096, BUFFER_COUNT * sizeof(struct io_uring_buf));
    io_uring_buf_ring_init(buffer_ring);
    struct io_uring_buf_reg registration = {.ring_addr = (uintptr_t)buffer_ring, .ring_entries = BUFFER_COUNT};
    REQUIRE(io_uring_register_buf_ring(&ring, &registration, 0) == 0);
    for (int buffer_id = 0; buffer_id < BUFFER_COUNT; buffer_id++) {
        provide_buffer(buffer_id);
    }
    REQUIRE(io_uring_register_files_sparse(&ring, options->client_count) == 0);
    for (int index = 0; index < options->client_count; index++) {
        REQUIRE(io_uring_register_files_update(&ring, index, &connections[index].descriptor, 1) == 1);
        struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
        io_uring_prep_recv_multishot(entry, index, NULL, 0, 0);
        entry->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
        entry->buf_group = 0;
        entry->user_data = index;
        io_uring_submit(&ring);
    }
}

static void open_connections(int listener) {
    if (options->transport == UDP) {
        int buffer_bytes = 4 << 20;
        udp_descriptor = listener;
        REQUIRE(setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes) == 0);
        configure_socket(options, listener);
        return;
    }
    epoll_descriptor = epoll_create1(0);
    for (int index = 0; index < options->client_count; index++) {
        int descriptor = connections[index].descriptor = accept(listener, NULL, NULL);
        configure_socket(options, descriptor);
        struct epoll_event event = {EPOLLIN, {.ptr = &connections[index]}};
        REQUIRE(options->transport != TCP_EPOLL || epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) == 0);
    }
    if (options->transport == TCP_URING) {
        open_uring();
    }
}

/* As a gateway does: reads every millisecond, and sends each tick's frames in slices with reads between them. */
void run_server(const struct options *run_options, int listener) {
    options = run_options;
    open_connections(listener);
    void (*read_inputs)(void) = options->transport == UDP ? read_udp : options->transport == TCP_URING ? read_uring : read_epoll;
    int64_t start_cpu_ns = 0;
    for (int tick = 1; tick <= options->tick_count; tick++) {
        int64_t tick_ns = options->start_ns + tick * TICK_NS;
        for (int64_t now_ns; (now_ns = get_time_ns(CLOCK_MONOTONIC)) < tick_ns; read_inputs()) {
            sleep_until(now_ns + MILLISECOND_NS < tick_ns ? now_ns + MILLISECOND_NS : tick_ns);
        }
        for (int index = 0; index < options->client_count; index++) {
            struct connection *connection = &connections[index];
            applied_inputs[(connection->sent_frame + 1) % FRAME_WINDOW][index] = connection->applied_input;
        }
        for (int index = 0; index < options->client_count; index++) {
            struct connection *connection = &connections[index];
            if (options->transport != UDP || connection->address.sin_port != 0) {
                connection->sent_ns = get_time_ns(CLOCK_MONOTONIC);
                send_frame(index, ++connection->sent_frame);
            }
            if ((index + 1) % BATCH_SIZE == 0 || index + 1 == options->client_count) {
                flush_frames();
                read_inputs();
            }
        }
        if (tick == WARMUP_TICKS) {
            start_cpu_ns = get_time_ns(CLOCK_PROCESS_CPUTIME_ID);
        }
    }
    double client_ticks = (double)options->client_count * (options->tick_count - WARMUP_TICKS);
    printf("server_us=%.1f ", (get_time_ns(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_ns) / 1e3 / client_ticks);
    fflush(stdout);
}
