// Forwards IP packets between the TUN devices of two network namespaces, with a fixed delay and independent loss.
// Usage: link NAMESPACE_A NAMESPACE_B ROUND_TRIP_MS LOSS_PERCENT
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU_BYTES = 1500, QUEUE_LENGTH = 1 << 15, READ_BATCH_COUNT = 64 };

struct packet {
  int64_t due_ns;
  ssize_t length;
  char bytes[MTU_BYTES];
};

struct direction {
  int source, destination;
  unsigned short random_state[3];
};

static int64_t delay_ns;
static double loss_rate;

static void exit_with_error(const char *operation) {
  perror(operation);
  exit(1);
}

static int64_t get_time_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static int create_device(const char *namespace) {
  char path[256];
  snprintf(path, sizeof path, "/run/netns/%s", namespace);
  if (setns(open(path, O_RDONLY), CLONE_NEWNET) != 0) exit_with_error(path);
  struct ifreq request = {.ifr_name = "lossy0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(device, TUNSETIFF, &request) != 0) exit_with_error("TUNSETIFF");
  return device;
}

static void *forward_packets(void *argument) {
  struct direction *direction = argument;
  struct packet *queue = calloc(QUEUE_LENGTH, sizeof *queue);
  for (uint64_t head = 0, tail = 0;;) {
    for (int count = 0; count < READ_BATCH_COUNT && tail - head < QUEUE_LENGTH; count++) {
      struct packet *packet = &queue[tail % QUEUE_LENGTH];
      packet->length = read(direction->source, packet->bytes, MTU_BYTES);
      if (packet->length <= 0) break;
      packet->due_ns = get_time_ns() + delay_ns;
      tail += erand48(direction->random_state) >= loss_rate;
    }
    int64_t wait_ns = 100000000;
    for (; head < tail; head++) {
      struct packet *packet = &queue[head % QUEUE_LENGTH];
      if ((wait_ns = packet->due_ns - get_time_ns()) > 0) break;
      if (write(direction->destination, packet->bytes, packet->length) < 0) perror("write");
    }
    wait_ns = wait_ns < 0 ? 0 : wait_ns;
    struct timespec timeout = {wait_ns / 1000000000, wait_ns % 1000000000};
    ppoll(&(struct pollfd){.fd = direction->source, .events = POLLIN}, 1, &timeout, NULL);
  }
  return NULL;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 5) {
    fprintf(stderr, "usage: %s NAMESPACE_A NAMESPACE_B ROUND_TRIP_MS LOSS_PERCENT\n", arguments[0]);
    return 2;
  }
  int device_a = create_device(arguments[1]), device_b = create_device(arguments[2]);
  delay_ns = atof(arguments[3]) * 1e6 / 2;
  loss_rate = atof(arguments[4]) / 100;
  pthread_t thread;
  pthread_create(&thread, NULL, forward_packets, &(struct direction){device_a, device_b, {1, 2, 3}});
  forward_packets(&(struct direction){device_b, device_a, {4, 5, 6}});
}
