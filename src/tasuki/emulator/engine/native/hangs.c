/* Counts the timer's ticks since the last sign of progress, for ../../hangs.py.
 *
 * It is in C because a Python handler would not run while the interpreter, or native code, is stuck.
 */
#include "hangs.h"

volatile sig_atomic_t ticks_without_progress;
static int most_ticks;

static void on_tick(int Py_UNUSED(number)) {
    if (++ticks_without_progress > most_ticks)
        raise(SIGALRM);
}

PyObject *count_ticks(PyObject *Py_UNUSED(module), PyObject *arguments) {
    if (!PyArg_ParseTuple(arguments, "i", &most_ticks))
        return NULL;
    struct sigaction action = {.sa_handler = on_tick, .sa_flags = SA_RESTART};
    if (sigaction(SIGVTALRM, &action, NULL))
        return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

PyObject *note_progress(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    ticks_without_progress = 0;
    Py_RETURN_NONE;
}
