/* What Python sees of the module. ../_native.pyi describes it. */
#include "records.h"

static bool hold_words(PyObject *source, Py_buffer *view, int flags) {
    if (PyObject_GetBuffer(source, view, flags) < 0)
        return false;
    if (view->len >= 8 && (uintptr_t)view->buf % 8 == 0)
        return true;
    PyErr_SetString(PyExc_ValueError, "a buffer must hold aligned 64-bit words");
    return false;
}

static bool hold_wrapping(PyObject *source, Py_buffer *view) {
    if (!hold_words(source, view, PyBUF_SIMPLE))
        return false;
    if ((view->len & (view->len - 1)) == 0)
        return true;
    PyErr_SetString(PyExc_ValueError, "the size of the code and of the bank must be a power of two");
    return false;
}

static bool machine_fill(Machine *self, PyObject *code, PyObject *bank, PyObject *regions) {
    self->regions = PyMem_Calloc(PyTuple_GET_SIZE(regions), sizeof *self->regions);
    if (!self->regions)
        return PyErr_NoMemory();
    self->region_count = PyTuple_GET_SIZE(regions);
    for (size_t i = 0; i < self->region_count; i++)
        if (!hold_words(PyTuple_GET_ITEM(regions, i), &self->regions[i], PyBUF_WRITABLE))
            return false;
    return hold_wrapping(code, &self->code) && hold_wrapping(bank, &self->bank);
}

static bool hold_slots(Machine *self, PyObject *slots) {
    if (!hold_words(slots, &self->slots, PyBUF_WRITABLE))
        return false;
    if (self->slots.len == SLOT_COUNT * sizeof(u64))
        return true;
    PyErr_SetString(PyExc_ValueError, "there must be 65,536 slots");
    return false;
}

static PyObject *machine_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *code, *slots, *bank, *regions, *escapes;
    u16 variable_count;
    unsigned long long seed;
    if (!PyArg_ParseTuple(arguments, "OOHOO!O!K", &code, &slots, &variable_count, &bank, &PyTuple_Type,
                          &regions, &PyTuple_Type, &escapes, &seed))
        return NULL;
    Machine *self = (Machine *)type->tp_alloc(type, 0);
    if (!self)
        return NULL;
    self->variable_count = variable_count;
    self->escapes = Py_NewRef(escapes);
    self->random = seed;
    if (!hold_slots(self, slots) || !machine_fill(self, code, bank, regions))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void machine_dealloc(Machine *self) {
    for (size_t i = 0; i < self->region_count; i++)
        PyBuffer_Release(&self->regions[i]);
    PyMem_Free(self->regions);
    PyBuffer_Release(&self->code);
    PyBuffer_Release(&self->slots);
    PyBuffer_Release(&self->bank);
    Py_DECREF(self->escapes);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *machine_process(Machine *self, PyObject *arguments) {
    unsigned long long port, now_us;
    const u8 *bytes;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(arguments, "Ky#K", &port, &bytes, &length, &now_us))
        return NULL;
    Output output;
    Verdict verdict;
    if (!machine_run(self, port, (Frame){bytes, length}, now_us, &output, &verdict))
        return NULL;
    return Py_BuildValue("ky#k", verdict.port, output.bytes, verdict.length, verdict.carried_bytes);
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
        {"receive_datagrams", receive_datagrams, METH_VARARGS, NULL},
        {"record_starts", record_starts, METH_O, NULL},
        {"send_datagrams", send_datagrams, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &MachineType) < 0 || PyModule_AddType(module, &LoopType) < 0))
        Py_CLEAR(module);
    return module;
}
