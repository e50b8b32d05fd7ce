// Times a session thread that only moves bytes: one input in and one frame out per session and tick, on loopback.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MAX_SESSIONS = 4000, BATCH_SIZE = 32, INPUT_BYTES = 45, FRAME_BYTES = 850, BUFFER_BYTES = 1200 };
enum { TICK_MS = 50, WARM_UP_TICKS = 20, MEASURED_TICKS = 80, RING_BUFFER_COUNT = 4096 };

static const char *mode;
static int session_count, read_interval_ms, server_socket, epoll_descriptor;
static int client_sockets[MAX_SESSIONS], server_sockets[MAX_SESSIONS];
static struct sockaddr_in6 client_addresses[MAX_SESSIONS];
static socklen_t address_bytes;
static char buffers[RING_BUFFER_COUNT][BUFFER_BYTES];
static struct io_uring ring;
static struct io_uring_buf_ring *buffer_ring;
static long start_ns, input_bytes;

static int require_success(int result, const char *call) {
  if (result < 0) {
    fprintf(stderr, "%s returned %d: %m\n", call, result);
    exit(1);
  }
  return result;
}

static bool has_mode(const char *prefix) { return strncmp(mode, prefix, strlen(prefix)) == 0; }

static long read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void sleep_until(long elapsed_ms) {
  long time_ns = start_ns + elapsed_ms * 1000000;
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){time_ns / 1000000000, time_ns % 1000000000}, NULL);
}

static void pin_thread(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  require_success(sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
}

static void set_option(int descriptor, int level, int name, int value) {
  require_success(setsockopt(descriptor, level, name, &value, sizeof value), "setsockopt");
}

// Each client reads its socket just before its input, as the bots do.
_Noreturn static void *run_clients(void *cpu) {
  pin_thread(atoi(cpu));
  char buffer[4 * BUFFER_BYTES] = {0};
  for (long elapsed_ms = 0;; elapsed_ms++) {
    sleep_until(elapsed_ms);
    for (int index = elapsed_ms * 7 % TICK_MS; index < session_count; index += TICK_MS) {
      recv(client_sockets[index], buffer, sizeof buffer, MSG_DONTWAIT);
      send(client_sockets[index], buffer, INPUT_BYTES, 0);
    }
  }
}

static void open_sockets(void) {
  bool udp = has_mode("udp"), dual_stack = strcmp(mode, "udp") == 0;
  int type = udp ? SOCK_DGRAM : SOCK_STREAM;
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  struct sockaddr_in6 bound = {AF_INET6};
  inet_pton(AF_INET6, "::ffff:127.0.0.1", &bound.sin6_addr);
  address_bytes = dual_stack ? sizeof bound : sizeof address;
  server_socket = socket(dual_stack ? AF_INET6 : AF_INET, type, 0);
  require_success(bind(server_socket, dual_stack ? (void *)&bound : (void *)&address, address_bytes), "bind");
  getsockname(server_socket, &bound, &address_bytes);
  address.sin_port = bound.sin6_port;
  if (udp) {
    set_option(server_socket, SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set_option(server_socket, IPPROTO_IP, IP_MTU_DISCOVER, has_mode("udp4-df") ? IP_PMTUDISC_PROBE : IP_PMTUDISC_WANT);
  } else {
    listen(server_socket, 1);
  }
  for (int index = 0; index < session_count; index++) {
    client_sockets[index] = require_success(socket(AF_INET, type, 0), "socket");
    require_success(connect(client_sockets[index], &address, sizeof address), "connect");
    if (udp) {
      send(client_sockets[index], "", 1, 0);
      recvfrom(server_socket, buffers[0], 1, 0, &client_addresses[index], &address_bytes);
    } else {
      server_sockets[index] = require_success(accept4(server_socket, NULL, NULL, SOCK_NONBLOCK), "accept4");
      set_option(client_sockets[index], IPPROTO_TCP, TCP_NODELAY, 1);
      set_option(server_sockets[index], IPPROTO_TCP, TCP_NODELAY, 1);
    }
  }
}

static void recycle_buffer(int buffer_id) {
  io_uring_buf_ring_add(buffer_ring, buffers[buffer_id], BUFFER_BYTES, buffer_id, RING_BUFFER_COUNT - 1, 0);
  io_uring_buf_ring_advance(buffer_ring, 1);
}

static void register_sockets(void) {
  if (has_mode("tcp")) {
    epoll_descriptor = epoll_create1(0);
    for (int index = 0; index < session_count; index++) {
      struct epoll_event event = {EPOLLIN | (has_mode("tcp-edge") ? EPOLLET : 0), {.fd = server_sockets[index]}};
      epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, server_sockets[index], &event);
    }
  } else if (has_mode("uring")) {
    require_success(io_uring_queue_init(4096, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN), "io_uring_setup");
    require_success(io_uring_register_files(&ring, server_sockets, session_count), "io_uring_register_files");
    buffer_ring = aligned_alloc(4096, RING_BUFFER_COUNT * sizeof(struct io_uring_buf));
    io_uring_buf_ring_init(buffer_ring);
    struct io_uring_buf_reg registration = {.ring_addr = (unsigned long)buffer_ring, .ring_entries = RING_BUFFER_COUNT};
    require_success(io_uring_register_buf_ring(&ring, &registration, 0), "io_uring_register_buf_ring");
    for (int buffer_id = 0; buffer_id < RING_BUFFER_COUNT; buffer_id++) recycle_buffer(buffer_id);
    for (int index = 0; index < session_count; index++) {
      struct io_uring_sqe *request = io_uring_get_sqe(&ring);
      io_uring_prep_recv_multishot(request, index, NULL, 0, 0);
      request->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
      request->buf_group = 0;
    }
    io_uring_submit(&ring);
  }
}

static int transfer_datagrams(bool sending, int first_index, int count) {
  struct mmsghdr messages[BATCH_SIZE];
  struct iovec vectors[BATCH_SIZE];
  struct sockaddr_in6 sources[BATCH_SIZE];
  for (int index = 0; index < count; index++) {
    vectors[index] = (struct iovec){buffers[index], sending ? FRAME_BYTES : BUFFER_BYTES};
    void *address = sending ? &client_addresses[first_index + index] : &sources[index];
    messages[index].msg_hdr = (struct msghdr){address, address_bytes, &vectors[index], 1};
  }
  return sending ? sendmmsg(server_socket, messages, count, 0) : recvmmsg(server_socket, messages, count, MSG_DONTWAIT, NULL);
}

static void read_inputs(void) {
  if (has_mode("udp")) {
    for (int count = BATCH_SIZE; count == BATCH_SIZE && (count = transfer_datagrams(false, 0, BATCH_SIZE)) > 0;) {
      input_bytes += count * INPUT_BYTES;
    }
  } else if (has_mode("tcp")) {
    static struct epoll_event events[MAX_SESSIONS];
    for (int index = 0, count = epoll_wait(epoll_descriptor, events, MAX_SESSIONS, 0); index < count; index++) {
      input_bytes += recv(events[index].data.fd, buffers[0], BUFFER_BYTES, 0);
    }
  } else {
    // One call runs only a limited number of deferred receives.
    struct io_uring_cqe *completion;
    while (io_uring_get_events(&ring) == 0 && io_uring_cq_ready(&ring) > 0) {
      while (io_uring_peek_cqe(&ring, &completion) == 0) {
        input_bytes += require_success(completion->res, "an io_uring request");
        recycle_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT);
        io_uring_cqe_seen(&ring, completion);
      }
    }
  }
}

static void send_frames(int first_index, int count) {
  if (has_mode("udp")) {
    require_success(transfer_datagrams(true, first_index, count), "sendmmsg");
    return;
  }
  for (int index = first_index; index < first_index + count; index++) {
    if (has_mode("tcp")) {
      require_success(send(server_sockets[index], buffers[0], FRAME_BYTES, 0), "send");
    } else {
      struct io_uring_sqe *request = io_uring_get_sqe(&ring);
      io_uring_prep_send(request, index, buffers[0], FRAME_BYTES, 0);
      request->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    }
  }
  if (has_mode("uring")) io_uring_submit(&ring);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 6 || atoi(arguments[2]) < 1 || atoi(arguments[2]) > MAX_SESSIONS || atoi(arguments[3]) < 1) {
    fprintf(stderr, "usage: socket_limit udp|udp4|udp4-df|tcp|tcp-edge|uring SESSIONS READ_INTERVAL_MS SERVER_CPU CLIENT_CPU\n");
    return 2;
  }
  mode = arguments[1];
  session_count = atoi(arguments[2]);
  read_interval_ms = atoi(arguments[3]);
  open_sockets();
  pin_thread(atoi(arguments[4]));
  register_sockets();
  start_ns = read_clock(CLOCK_MONOTONIC);
  pthread_create(&(pthread_t){0}, NULL, run_clients, arguments[5]);
  long start_cpu_ns = 0;
  for (int tick = 0; tick < WARM_UP_TICKS + MEASURED_TICKS; tick++) {
    if (tick == WARM_UP_TICKS) {
      start_cpu_ns = read_clock(CLOCK_THREAD_CPUTIME_ID);
      input_bytes = 0;
    }
    for (int index = 0; index < session_count; index += BATCH_SIZE) {
      send_frames(index, session_count - index < BATCH_SIZE ? session_count - index : BATCH_SIZE);
    }
    for (int read_count = TICK_MS / read_interval_ms, index = 1; index <= read_count; index++) {
      sleep_until(tick * TICK_MS + index * TICK_MS / read_count);
      read_inputs();
    }
  }
  double session_ticks = (double)MEASURED_TICKS * session_count;
  printf("%s sessions=%d readIntervalMs=%d microseconds=%.2f inputs=%.2f\n", mode, session_count, read_interval_ms,
         (read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_ns) / 1e3 / session_ticks, input_bytes / INPUT_BYTES / session_ticks);
}
