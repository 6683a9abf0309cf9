// How long a round of 12 light calls takes beside 24 threads of heavy work: wakeups none|nice|yield|idle
// cc -O2 -pthread wakeups.c -o wakeups && taskset -c 0-5 ./wakeups nice
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { CALLS = 12, STAGES = 3, HEAVY = 24, ROUNDS = 150 };
static const double STAGE_MILLIS[STAGES] = {0.1, 0.5, 1};
static sem_t turn[CALLS * STAGES], done;
static const char *mode;

static double millis(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void *heavy(void *unused) {
  setpriority(PRIO_PROCESS, gettid(), 19);
  if (!strcmp(mode, "idle")) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
  for (int yields = !strcmp(mode, "yield");;) {
    for (double end = millis(CLOCK_MONOTONIC) + 0.3; millis(CLOCK_MONOTONIC) < end;) {}
    if (yields) sched_yield();
  }
}

static void *stage(void *number) {
  for (long n = (long)number;;) {
    sem_wait(&turn[n]);
    double end = millis(CLOCK_THREAD_CPUTIME_ID) + STAGE_MILLIS[n % STAGES];
    while (millis(CLOCK_THREAD_CPUTIME_ID) < end) {}
    sem_post(n % STAGES == STAGES - 1 ? &done : &turn[n + 1]);
  }
}

static int ascending(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(int count, char **words) {
  pthread_t thread;
  double took[ROUNDS];
  mode = words[1];
  sem_init(&done, 0, 0);
  for (long n = 0; n < CALLS * STAGES; n++) {
    sem_init(&turn[n], 0, 0);
    pthread_create(&thread, NULL, stage, (void *)n);
  }
  for (int n = 0; n < HEAVY && strcmp(mode, "none"); n++) pthread_create(&thread, NULL, heavy, NULL);
  for (int round = 0; round < ROUNDS; round++) {
    usleep(30000);
    double start = millis(CLOCK_MONOTONIC);
    for (int call = 0; call < CALLS; call++) sem_post(&turn[call * STAGES]);
    for (int call = 0; call < CALLS; call++) sem_wait(&done);
    took[round] = millis(CLOCK_MONOTONIC) - start;
  }
  qsort(took, ROUNDS, sizeof *took, ascending);
  printf("%s: p10 %.1f p50 %.1f p90 %.1f ms\n", mode, took[ROUNDS / 10], took[ROUNDS / 2], took[ROUNDS * 9 / 10]);
}
