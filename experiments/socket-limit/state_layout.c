// Times one visit to each of 700 sessions' cold state. A layout has groups of adjacent cache lines, and each group depends on the one before.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { SESSION_COUNT = 700, BATCH_SIZE = 28, ROUND_COUNT = 100, LINE_BYTES = 64, HEAP_BYTES = 64 << 20, EVICTION_BYTES = 4 << 20 };

static struct layout {
  int group_count, lines_per_group, huge_pages;
  char *heap;
  int offsets[SESSION_COUNT][8];
  long durations_ns[ROUND_COUNT];
} layouts[] = {{8, 3, 0}, {8, 3, 1}, {4, 3, 1}, {1, 24, 1}, {1, 7, 1}};

#define FOR_EACH_LAYOUT(layout) for (struct layout *layout = layouts; layout < layouts + sizeof layouts / sizeof *layouts; layout++)

static long read_clock(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static int compare_durations(const void *left, const void *right) { return *(long *)left - *(long *)right; }

static void allocate_heap(struct layout *layout) {
  layout->heap = aligned_alloc(2 << 20, HEAP_BYTES);
  madvise(layout->heap, HEAP_BYTES, layout->huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  memset(layout->heap, 1, HEAP_BYTES);
  for (int session = 0; session < SESSION_COUNT; session++) {
    for (int group = 0; group < layout->group_count; group++) {
      // A single group is a record in a dense table, which is visited out of order.
      int line = layout->group_count == 1 ? session * 337 % SESSION_COUNT * layout->lines_per_group : rand() % 1000000;
      layout->offsets[session][group] = line * LINE_BYTES;
    }
  }
}

static void visit_sessions(struct layout *layout) {
  for (int first = 0; first < SESSION_COUNT; first += BATCH_SIZE) {
    for (int group = 0; group < layout->group_count; group++) {
      for (int session = first; session < first + BATCH_SIZE; session++) {
        for (int line = 0; line < layout->lines_per_group; line++) layout->heap[layout->offsets[session][group] + line * LINE_BYTES]++;
      }
      __builtin_ia32_mfence();
    }
  }
}

int main(void) {
  static char *volatile eviction_buffer;
  eviction_buffer = malloc(EVICTION_BYTES);
  FOR_EACH_LAYOUT(layout) allocate_heap(layout);
  for (int round = 0; round < ROUND_COUNT; round++) {
    usleep(25000);
    memset(eviction_buffer, round, EVICTION_BYTES);
    FOR_EACH_LAYOUT(layout) {
      long start_ns = read_clock();
      visit_sessions(layout);
      layout->durations_ns[round] = read_clock() - start_ns;
    }
  }
  FOR_EACH_LAYOUT(layout) {
    qsort(layout->durations_ns, ROUND_COUNT, sizeof(long), compare_durations);
    printf("groups=%d linesPerGroup=%d hugePages=%d medianNs=%ld\n", layout->group_count, layout->lines_per_group, layout->huge_pages,
           layout->durations_ns[ROUND_COUNT / 2] / SESSION_COUNT);
  }
}
