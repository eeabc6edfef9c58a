/* Gives a node weight with the scheduler in proportion to the processor time that its packets need.
 *
 * With equal weights, a machine that is briefly short of cores still gives a light node all that it asks for. The whole
 * shortage then falls on the few heaviest nodes, whose queues overflow. With these weights all nodes fall a little behind.
 * Python's thread gets the same weight, since packets wait while it holds the lock.
 *
 * Like the priorities of tasuki.priorities, this needs the right to lower a niceness, and does nothing without it.
 */
#include "datapath.h"
#include <sys/resource.h>

/* A node that takes `USUAL_CORES` or less keeps its niceness. Each step of niceness is worth a quarter more. The
 * heaviest nodes stay behind the control plane and the traffic generator. */
static const double WINDOW_S = 0.25, USUAL_CORES = 0.03, STEP_WEIGHT = 1.25;
enum { MOST_STEPS = 8 };

static double thread_cpu_s(void) {
    struct timespec used;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return used.tv_sec + used.tv_nsec * 1e-9;
}

Weight usual_weight(void) {
    return (Weight){.usual_niceness = getpriority(PRIO_PROCESS, 0)};
}

void follow_cpu_use(Weight *self, double now) {
    const double window_s = now - self->measured_at, earlier_cpu_s = self->cpu_s;
    if (window_s < WINDOW_S)
        return;
    self->measured_at = now, self->cpu_s = thread_cpu_s();
    const double cores = fmax((self->cpu_s - earlier_cpu_s) / window_s, USUAL_CORES);
    const int steps = fmin(log(cores / USUAL_CORES) / log(STEP_WEIGHT), MOST_STEPS);
    if (steps == self->steps)
        return;
    self->steps = steps;
    setpriority(PRIO_PROCESS, gettid(), self->usual_niceness - steps);
    setpriority(PRIO_PROCESS, getpid(), self->usual_niceness - steps);
}
