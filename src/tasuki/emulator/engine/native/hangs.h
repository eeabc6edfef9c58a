#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <signal.h>

/* Whatever finishes some packets sets it to 0. */
extern volatile sig_atomic_t ticks_without_progress;

PyObject *count_ticks(PyObject *module, PyObject *arguments);
PyObject *note_progress(PyObject *module, PyObject *nothing);
