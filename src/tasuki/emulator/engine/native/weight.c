/* Gives a node weight with the scheduler in proportion to the processor time that it takes, and more while one of the
 * lanes through it is behind.
 *
 * With equal weights, a machine that is briefly short of cores still gives a light node all that it asks for. The whole
 * shortage then falls on the few heaviest nodes, whose queues overflow. Weights by use alone only keep the shares as they
 * are, since a lane that its window slows down uses less. So each step of a lane's urgency adds a step of weight on its
 * whole way. The lane that is furthest behind then catches up, and a shortage costs all lanes some delay before any is shed.
 * Python's thread gets the same weight, since packets wait while it holds the lock.
 *
 * Like the priorities of tasuki.system.priorities, this needs the right to lower a niceness, and does nothing without it.
 * See journal/decisions/weighing-nodes.md and sharing-a-shortage.md.
 */
#include "records.h"
#include <math.h>
#include <sys/resource.h>

/* A node that takes `USUAL_CORES` or less keeps its niceness. Each step of niceness is worth a quarter more. The
 * heaviest nodes stay behind the control plane and the traffic generator. */
static const double WINDOW_S = 0.25, USUAL_CORES = 0.03, STEP_WEIGHT = 1.25;
enum { MOST_STEPS = 10 };
/* A rack goes ahead of a switch that takes as much. Windows slow down what switches must do, but a rack must read all that
 * its hosts send, and no probe sees what waits for it to deliver. */
static const double RACKS_WEIGHT = 4;
/* Urgency is added in full, so that heavy nodes stay ahead of light ones when all lanes are behind. It lasts for two
 * periods of probes, and a little more. */
static const double URGENT_FOR_S = 0.5;

/* Only a process that is one node is weighed, so one thread uses these. It is `steps` ahead of its usual niceness. */
static bool is_weighed, is_a_rack;
static int usual_niceness, steps, urgency;
static double measured_at, measured_cpu_s, urgent_until;

PyObject *weigh_by_cpu_use(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int is_endpoint = false;
    if (!PyArg_ParseTuple(arguments, "|p", &is_endpoint))
        return NULL;
    is_a_rack = is_endpoint;
    usual_niceness = getpriority(PRIO_PROCESS, 0);
    is_weighed = true;
    Py_RETURN_NONE;
}

void note_urgency(int of_a_lane, double now) {
    if (is_weighed && (of_a_lane >= urgency || now > urgent_until))
        urgency = Py_MIN(of_a_lane, MOST_URGENCY), urgent_until = now + URGENT_FOR_S;
}

void follow_cpu_use(double now) {
    if (!is_weighed || now - measured_at < WINDOW_S)
        return;
    struct timespec used;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    const double cpu_s = used.tv_sec + used.tv_nsec * 1e-9, cores = (cpu_s - measured_cpu_s) / (now - measured_at);
    const double weight = fmax(cores / USUAL_CORES * (is_a_rack ? RACKS_WEIGHT : 1), 1);
    const int due_steps = fmin(log(weight) / log(STEP_WEIGHT), MOST_STEPS) + (now > urgent_until ? 0 : urgency);
    measured_at = now, measured_cpu_s = cpu_s;
    if (due_steps == steps)
        return;
    steps = due_steps;
    setpriority(PRIO_PROCESS, gettid(), usual_niceness - steps);
    setpriority(PRIO_PROCESS, getpid(), usual_niceness - steps);
}
