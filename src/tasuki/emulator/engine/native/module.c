/* What Python sees of the module. ../_native.pyi describes it. */
#include "cells.h"
#include "hangs.h"
#include "indexes/building.h"
#include "windows.h"
#include <sys/mman.h>

/* The pages are never writable and executable at once. */
static PyObject *machine_code_install(MachineCode *self, PyObject *arguments) {
    const char *text;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(arguments, "y#", &text, &length))
        return NULL;
    if (self->entry)
        Py_RETURN_NONE;
    char *pages = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED)
        return PyErr_SetFromErrno(PyExc_OSError);
    memcpy(pages, text, length);
    if (mprotect(pages, length, PROT_READ | PROT_EXEC) < 0) {
        PyErr_SetFromErrno(PyExc_OSError);
        munmap(pages, length);
        return NULL;
    }
    __builtin___clear_cache(pages, pages + length);
    self->length = length;
    self->entry = (Entry *)pages;
    Py_RETURN_NONE;
}

static PyObject *machine_code_installed(MachineCode *self, void *Py_UNUSED(closure)) {
    return PyBool_FromLong(self->entry != NULL);
}

static PyObject *machine_code_interpreted_runs(MachineCode *self, void *Py_UNUSED(closure)) {
    return PyLong_FromUnsignedLongLong(self->interpreted_runs);
}

static void machine_code_dealloc(MachineCode *self) {
    if (self->entry)
        munmap((void *)self->entry, self->length);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject MachineCodeType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._native.MachineCode",
    .tp_basicsize = sizeof(MachineCode),
    .tp_new = PyType_GenericNew,
    .tp_dealloc = (destructor)machine_code_dealloc,
    .tp_methods = (PyMethodDef[]){{"install", (PyCFunction)machine_code_install, METH_VARARGS, NULL}, {0}},
    .tp_getset = (PyGetSetDef[]){
        {"installed", (getter)machine_code_installed, NULL, NULL, NULL},
        {"interpreted_runs", (getter)machine_code_interpreted_runs, NULL, NULL, NULL},
        {0},
    },
};

static bool hold_words(PyObject *source, Py_buffer *view, int flags) {
    if (PyObject_GetBuffer(source, view, flags) < 0)
        return false;
    return !view->len || (uintptr_t)view->buf % 8 == 0 || PyErr_Format(PyExc_ValueError, "words must be aligned");
}

static bool hold_regions(Machine *self, PyObject *regions) {
    self->region_buffers = PyMem_Calloc(PyTuple_GET_SIZE(regions), sizeof *self->region_buffers);
    self->regions = PyMem_Calloc(PyTuple_GET_SIZE(regions), sizeof *self->regions);
    if (!self->region_buffers || !self->regions)
        return PyErr_NoMemory();
    self->region_count = PyTuple_GET_SIZE(regions);
    for (size_t i = 0; i < self->region_count; i++) {
        Py_buffer *view = &self->region_buffers[i];
        if (!hold_words(PyTuple_GET_ITEM(regions, i), view, PyBUF_WRITABLE))
            return false;
        self->regions[i] = (Region){view->buf, view->len};
    }
    return true;
}

static bool open_tables(Machine *self, PyObject *shapes) {
    if (!(self->tables = PyMem_Calloc(PyTuple_GET_SIZE(shapes), sizeof *self->tables)))
        return PyErr_NoMemory();
    self->table_count = PyTuple_GET_SIZE(shapes);
    for (size_t i = 0; i < self->table_count; i++) {
        Shape shape;
        if (!PyArg_Parse(PyTuple_GET_ITEM(shapes, i), "(HHH)", &shape.masked_words, &shape.range_words,
                         &shape.data_words))
            return false;
        if (!open_table(&self->tables[i], bank_of(self), i, shape))
            return PyErr_Format(PyExc_ValueError, "table %zu must lie inside the bank", i);
    }
    size_t count = 0;
    for (size_t i = 0; i < self->table_count; i++)
        count += count_half_rows(&self->tables[i]);
    u32 *halves = self->half_rows = PyMem_Calloc(count, sizeof *halves);
    if (!halves)
        return PyErr_NoMemory();
    for (Table *table = self->tables; table < self->tables + self->table_count; table++)
        if ((count = count_half_rows(table))) {
            copy_half_rows(table, halves);
            halves += count;
        }
    return true;
}

static bool check_sizes(const Machine *self) {
    if (self->workspace.len < (Py_ssize_t)sizeof(Workspace))
        return PyErr_Format(PyExc_ValueError, "the workspace must have %zu bytes", sizeof(Workspace));
    if (self->bank.len < 8 || self->bank.len & (self->bank.len - 1))
        return PyErr_Format(PyExc_ValueError, "the bank must have a power of two of words");
    return true;
}

static PyObject *machine_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *code, *zones, *workspace, *bank, *shapes, *regions, *escapes, *machine_code;
    u16 variable_count;
    unsigned long long seed;
    if (!PyArg_ParseTuple(arguments, "OOOHOO!O!O!KO!", &code, &zones, &workspace, &variable_count, &bank,
                          &PyTuple_Type, &shapes, &PyTuple_Type, &regions, &PyTuple_Type, &escapes, &seed,
                          &MachineCodeType, &machine_code))
        return NULL;
    Machine *self = (Machine *)type->tp_alloc(type, 0);
    if (!self)
        return NULL;
    self->variable_count = variable_count;
    self->escapes = Py_NewRef(escapes);
    self->machine_code = (MachineCode *)Py_NewRef(machine_code);
    self->random = seed;
    if (!hold_words(code, &self->code, PyBUF_SIMPLE) || !hold_words(zones, &self->zones, PyBUF_SIMPLE) ||
        !hold_words(bank, &self->bank, PyBUF_SIMPLE) || !hold_words(workspace, &self->workspace, PyBUF_WRITABLE) ||
        !hold_regions(self, regions) || !check_sizes(self) || !open_tables(self, shapes))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void machine_dealloc(Machine *self) {
    for (size_t i = 0; i < self->region_count; i++)
        PyBuffer_Release(&self->region_buffers[i]);
    for (size_t i = 0; i < self->table_count; i++)
        Py_XDECREF(self->tables[i].written);
    PyMem_Free(self->region_buffers);
    PyMem_Free(self->regions);
    PyMem_Free(self->tables);
    PyMem_Free(self->half_rows);
    PyBuffer_Release(&self->code);
    PyBuffer_Release(&self->zones);
    PyBuffer_Release(&self->workspace);
    PyBuffer_Release(&self->bank);
    Py_DECREF(self->escapes);
    Py_DECREF(self->machine_code);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *machine_process(Machine *self, PyObject *arguments) {
    u64 now_us;
    Packet packet;
    if (!PyArg_ParseTuple(arguments, "Ky#K", &packet.port, &packet.frame.bytes, &packet.frame.length, &now_us))
        return NULL;
    machine_run(self, &packet, 1, now_us);
    return Py_BuildValue("Ky#K", packet.port, packet.frame.bytes, packet.frame.length, packet.carried_bytes);
}

static PyObject *machine_keep_copies_in(Machine *self, PyObject *number) {
    size_t region = PyLong_AsSize_t(number);
    if (region >= self->region_count || self->regions[region].length < sizeof(u64))
        return PyErr_Format(PyExc_ValueError, "the machine has no such region");
    self->waiting_copies = (u64 *)self->regions[region].bytes;
    Py_RETURN_NONE;
}

static PyObject *machine_read_queues_from(Machine *self, PyObject *number) {
    size_t region = PyLong_AsSize_t(number);
    if (region >= self->region_count)
        return PyErr_Format(PyExc_ValueError, "the machine has no such region");
    self->queues = self->regions[region];
    Py_RETURN_NONE;
}

static PyObject *machine_waiting_copies(Machine *self, void *Py_UNUSED(closure)) {
    return PyLong_FromUnsignedLongLong(self->waiting_copies ? *self->waiting_copies : 0);
}

static PyObject *machine_next_copy(Machine *self, PyObject *arguments) {
    Packet packet = {0};
    if (!PyArg_ParseTuple(arguments, "y#", &packet.frame.bytes, &packet.frame.length))
        return NULL;
    machine_run_copy(self, &packet);
    return Py_BuildValue("Ky#K", packet.port, packet.frame.bytes, packet.frame.length, packet.carried_bytes);
}

static PyObject *machine_set_allowance(Machine *self, PyObject *arguments) {
    Allowance *allowance = &self->allowance;
    if (!PyArg_ParseTuple(arguments, "ddd", &allowance->pps, &allowance->bytes_per_s, &allowance->packet_s))
        return NULL;
    Py_RETURN_NONE;
}

static PyObject *machine_meet(Machine *self, PyObject *arguments) {
    u32 carried;
    int stamps = true;
    if (!PyArg_ParseTuple(arguments, "I|p", &carried, &stamps))
        return NULL;
    return choose_revision(self, carried, stamps, &self->revision) ? PyLong_FromLong((u32)self->revision) : Py_NewRef(Py_None);
}

static PyObject *machine_set_revisions(Machine *self, PyObject *arguments) {
    return PyArg_ParseTuple(arguments, "KKK", &self->floor, &self->through, &self->stamp) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *machine_use_rows(Machine *self, PyObject *arguments) {
    u64 number;
    Rows *rows;
    if (!PyArg_ParseTuple(arguments, "KO!", &number, &RowsType, &rows))
        return NULL;
    if (number >= self->table_count)
        return PyErr_Format(PyExc_IndexError, "the machine has no such table");
    return use_rows(&self->tables[number], rows, &self->revision) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *machine_replace_region(Machine *self, PyObject *arguments) {
    PyObject *old, *new;
    if (!PyArg_ParseTuple(arguments, "OO", &old, &new))
        return NULL;
    for (size_t i = 0; i < self->region_count; i++) {
        Py_buffer view = {0};
        if (self->region_buffers[i].obj != old)
            continue;
        if (!hold_words(new, &view, PyBUF_WRITABLE)) {
            PyBuffer_Release(&view);
            return NULL;
        }
        self->regions[i] = (Region){view.buf, view.len};
        PyBuffer_Release(&self->region_buffers[i]);
        self->region_buffers[i] = view;
    }
    Py_RETURN_NONE;
}

PyTypeObject MachineType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._native.Machine",
    .tp_basicsize = sizeof(Machine),
    .tp_new = machine_new,
    .tp_dealloc = (destructor)machine_dealloc,
    .tp_getset = (PyGetSetDef[]){{"waiting_copies", (getter)machine_waiting_copies, NULL, NULL, NULL}, {0}},
    .tp_methods = (PyMethodDef[]){
        {"keep_copies_in", (PyCFunction)machine_keep_copies_in, METH_O, NULL},
        {"read_queues_from", (PyCFunction)machine_read_queues_from, METH_O, NULL},
        {"next_copy", (PyCFunction)machine_next_copy, METH_VARARGS, NULL},
        {"set_allowance", (PyCFunction)machine_set_allowance, METH_VARARGS, NULL},
        {"meet", (PyCFunction)machine_meet, METH_VARARGS, NULL},
        {"process", (PyCFunction)machine_process, METH_VARARGS, NULL},
        {"replace_region", (PyCFunction)machine_replace_region, METH_VARARGS, NULL},
        {"set_revisions", (PyCFunction)machine_set_revisions, METH_VARARGS, NULL},
        {"use_rows", (PyCFunction)machine_use_rows, METH_VARARGS, NULL},
        {0},
    },
};

static PyObject *limit_vectors(PyObject *Py_UNUSED(module), PyObject *arguments) {
    u32 bits;
    if (!PyArg_ParseTuple(arguments, "I", &bits))
        return NULL;
    choose_engine(bits);
    Py_RETURN_NONE;
}

static PyObject *vector_bits(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    return PyLong_FromLong(engine->vector_bits);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_native",
    .m_size = -1,
    .m_methods = (PyMethodDef[]){
        {"apply_cells", apply_cells, METH_VARARGS, NULL},
        {"collect_cells", collect_cells, METH_VARARGS, NULL},
        {"append_to_ring", append_to_ring, METH_VARARGS, NULL},
        {"record_checksum", record_checksum, METH_VARARGS, NULL},
        {"read_ring", read_ring, METH_VARARGS, NULL},
        {"take_from_ring", take_from_ring, METH_VARARGS, NULL},
        {"give_ring_a_witness", give_ring_a_witness, METH_VARARGS, NULL},
        {"touch_ring", touch_ring, METH_VARARGS, NULL},
        {"build_index", build_index, METH_VARARGS, NULL},
        {"vector_bits", vector_bits, METH_NOARGS, NULL},
        {"limit_vectors", limit_vectors, METH_VARARGS, NULL},
        {"weigh_by_cpu_use", weigh_by_cpu_use, METH_VARARGS, NULL},
        {"count_ticks", count_ticks, METH_VARARGS, NULL},
        {"fingerprint", fingerprint_of, METH_VARARGS, NULL},
        {"make_packets", make_packets, METH_VARARGS, NULL},
        {"note_progress", note_progress, METH_NOARGS, NULL},
        {"set_clock_lead", set_clock_lead, METH_VARARGS, NULL},
        {"divide_batch", divide_batch, METH_VARARGS, NULL},
        {"readdress_batch", readdress_batch, METH_VARARGS, NULL},
        {"shed_excess_of_batch", shed_excess_of_batch, METH_VARARGS, NULL},
        {"sort_batch_by_marks", sort_batch_by_marks, METH_VARARGS, NULL},
        {"receive_datagrams", receive_datagrams, METH_VARARGS, NULL},
        {"send_datagrams", send_datagrams, METH_VARARGS, NULL},
        {"sift_packets", sift_packets, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__native(void) {
    choose_engine(UINT32_MAX);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &MachineType) < 0 || PyModule_AddType(module, &LoopType) < 0 ||
                   PyModule_AddType(module, &DatapathType) < 0 || PyModule_AddType(module, &RowsType) < 0 ||
                   PyModule_AddType(module, &MachineCodeType) < 0 ||
                   PyModule_AddIntConstant(module, "LANES", LANES) < 0 ||
                   PyModule_AddIntConstant(module, "MAX_OUTPUT_BYTES", MAX_OUTPUT_BYTES) < 0 ||
                   PyModule_AddIntConstant(module, "WINDOW_BYTES", sizeof(Window)) < 0 ||
                   PyModule_AddIntConstant(module, "WORKSPACE_BYTES", sizeof(Workspace)) < 0))
        Py_CLEAR(module);
    return module;
}
