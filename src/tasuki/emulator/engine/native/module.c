/* What Python sees of the module. ../_native.pyi describes it. */
#include "hangs.h"
#include "records.h"

static bool hold_words(PyObject *source, Py_buffer *view, int flags) {
    if (PyObject_GetBuffer(source, view, flags) < 0)
        return false;
    return !view->len || (uintptr_t)view->buf % 8 == 0 || PyErr_Format(PyExc_ValueError, "words must be aligned");
}

static bool hold_regions(Machine *self, PyObject *regions) {
    self->regions = PyMem_Calloc(PyTuple_GET_SIZE(regions), sizeof *self->regions);
    if (!self->regions)
        return PyErr_NoMemory();
    self->region_count = PyTuple_GET_SIZE(regions);
    for (size_t i = 0; i < self->region_count; i++)
        if (!hold_words(PyTuple_GET_ITEM(regions, i), &self->regions[i], PyBUF_WRITABLE))
            return false;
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
    PyObject *code, *zones, *workspace, *bank, *regions, *escapes;
    u16 variable_count;
    unsigned long long seed;
    if (!PyArg_ParseTuple(arguments, "OOOHOO!O!K", &code, &zones, &workspace, &variable_count, &bank,
                          &PyTuple_Type, &regions, &PyTuple_Type, &escapes, &seed))
        return NULL;
    Machine *self = (Machine *)type->tp_alloc(type, 0);
    if (!self)
        return NULL;
    self->variable_count = variable_count;
    self->escapes = Py_NewRef(escapes);
    self->random = seed;
    if (!hold_words(code, &self->code, PyBUF_SIMPLE) || !hold_words(zones, &self->zones, PyBUF_SIMPLE) ||
        !hold_words(bank, &self->bank, PyBUF_SIMPLE) || !hold_words(workspace, &self->workspace, PyBUF_WRITABLE) ||
        !hold_regions(self, regions) || !check_sizes(self))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void machine_dealloc(Machine *self) {
    for (size_t i = 0; i < self->region_count; i++)
        PyBuffer_Release(&self->regions[i]);
    PyMem_Free(self->regions);
    PyBuffer_Release(&self->code);
    PyBuffer_Release(&self->zones);
    PyBuffer_Release(&self->workspace);
    PyBuffer_Release(&self->bank);
    Py_DECREF(self->escapes);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *machine_process(Machine *self, PyObject *arguments) {
    u64 now_us;
    Packet packet;
    if (!PyArg_ParseTuple(arguments, "Ky#K", &packet.port, &packet.frame.bytes, &packet.frame.length, &now_us) ||
        !machine_run(self, &packet, 1, now_us))
        return NULL;
    return Py_BuildValue("Ky#K", packet.port, packet.frame.bytes, packet.frame.length, packet.carried_bytes);
}

PyTypeObject MachineType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._native.Machine",
    .tp_basicsize = sizeof(Machine),
    .tp_new = machine_new,
    .tp_dealloc = (destructor)machine_dealloc,
    .tp_methods = (PyMethodDef[]){{"process", (PyCFunction)machine_process, METH_VARARGS, NULL}, {0}},
};

static PyObject *record_starts(PyObject *Py_UNUSED(module), PyObject *source) {
    Py_buffer records;
    if (PyObject_GetBuffer(source, &records, PyBUF_SIMPLE) < 0)
        return NULL;
    Growing starts = {0};
    Frame rest = {records.buf, records.len}, packet;
    u16 tag;
    bool fine = true;
    for (u32 start = 0; fine && next_record(&rest, &tag, &packet); start = records.len - rest.length)
        fine = append_word(&starts, start);
    PyBuffer_Release(&records);
    return fine ? finish(&starts) : NULL;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_native",
    .m_size = -1,
    .m_methods = (PyMethodDef[]){
        {"count_ticks", count_ticks, METH_VARARGS, NULL},
        {"note_progress", note_progress, METH_NOARGS, NULL},
        {"receive_datagrams", receive_datagrams, METH_VARARGS, NULL},
        {"record_starts", record_starts, METH_O, NULL},
        {"send_datagrams", send_datagrams, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &MachineType) < 0 || PyModule_AddType(module, &LoopType) < 0 ||
                   PyModule_AddIntConstant(module, "LANES", LANES) < 0 ||
                   PyModule_AddIntConstant(module, "WORKSPACE_BYTES", sizeof(Workspace)) < 0))
        Py_CLEAR(module);
    return module;
}
