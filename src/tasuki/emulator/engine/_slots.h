/* Which slot of a direct counter each row counts in. `_packing.pyi` says what each method does.
 *
 * A dictionary of a million cells took 100 MB, and a third of the time in which a new host catches up.
 */

enum { SLOTS_AHEAD = 8, FEWEST_SLOTS = 16 };
#define IN_NO_BUCKET UINT32_MAX /* the `next` of a slot whose cell a new row has taken over */

typedef struct {
    u64 cell;
    uint32_t uses, next; /* the number + 1 of the next slot in its bucket, or of the next free one */
} Slot;

/* The first `fixed` slots are the bank's, and are never free. There are as many buckets as `room`. */
typedef struct {
    PyObject_HEAD
    Slot *slots;
    uint32_t *buckets, free;
    u64 seed, fixed, count, room;
    PyObject *superseded;
    Py_buffer mirror; /* Gets each slot's cell too, as far as it has room. */
} Slots;

static inline uint32_t *bucket_of(const Slots *self, u64 cell) {
    return &self->buckets[(Number)(cell * self->seed) * self->room >> 64];
}

static inline void prefetch_slot(const Slots *self, u64 cell) {
    __builtin_prefetch(bucket_of(self, cell));
}

/* Where the number + 1 of a cell's slot is, or would go. */
static inline uint32_t *link_to(const Slots *self, u64 cell) {
    uint32_t *link = bucket_of(self, cell);
    while (*link && self->slots[*link - 1].cell != cell)
        link = &self->slots[*link - 1].next;
    return link;
}

/* No slot may be free. Of two with one cell, the later is found. */
static void link_all(Slots *self) {
    for (u64 number = 0; number < self->count; number++) {
        if (self->slots[number].next == IN_NO_BUCKET)
            continue;
        uint32_t *bucket = bucket_of(self, self->slots[number].cell);
        self->slots[number].next = *bucket;
        *bucket = number + 1;
    }
}

static bool make_room(Slots *self, u64 room) {
    uint32_t *buckets = room >> 32 ? NULL : calloc(room, sizeof *buckets);
    Slot *slots = buckets ? realloc(self->slots, room * sizeof *slots) : NULL;
    if (!slots) {
        free(buckets);
        return PyErr_NoMemory();
    }
    free(self->buckets);
    self->slots = slots, self->buckets = buckets, self->room = room;
    link_all(self);
    return true;
}

static bool supersede(Slots *self, uint32_t *link) {
    Slot *slot = &self->slots[*link - 1];
    PyObject *number = PyLong_FromUnsignedLong(*link - 1);
    bool is_noted = number && PyList_Append(self->superseded, number) == 0;
    Py_XDECREF(number);
    if (is_noted)
        *link = slot->next, slot->next = IN_NO_BUCKET;
    return is_noted;
}

static inline void mirror_cell(Slots *self, u64 number) {
    if (number < self->mirror.len / sizeof(u64))
        ((u64 *)self->mirror.buf)[number] = self->slots[number].cell;
}

static inline bool take_slot(Slots *self, u64 cell, bool is_new, u64 *number) {
    if (!self->free && 2 * self->count >= self->room && !make_room(self, 4 * self->room))
        return false;
    uint32_t *link = link_to(self, cell);
    if (*link && is_new && !supersede(self, link))
        return false;
    if (!*link || is_new) {
        uint32_t next = *link;
        *link = self->free ? self->free : ++self->count;
        self->free = self->free ? self->slots[self->free - 1].next : 0;
        self->slots[*link - 1] = (Slot){.cell = cell, .next = next};
        mirror_cell(self, *link - 1);
    }
    *number = *link - 1;
    self->slots[*number].uses += *number >= self->fixed;
    return true;
}

static PyObject *slots_take(Slots *self, PyObject *arguments) {
    unsigned long long cell;
    int is_new = false;
    u64 number;
    if (!PyArg_ParseTuple(arguments, "K|p", &cell, &is_new) || !take_slot(self, cell, is_new, &number))
        return NULL;
    return PyLong_FromUnsignedLongLong(number);
}

static PyObject *slots_superseded(Slots *self, PyObject *Py_UNUSED(nothing)) {
    return Py_NewRef(self->superseded);
}

static PyObject *slots_mirror(Slots *self, PyObject *words) {
    Py_buffer mirror;
    if (PyObject_GetBuffer(words, &mirror, PyBUF_WRITABLE) < 0)
        return NULL;
    PyBuffer_Release(&self->mirror);
    self->mirror = mirror;
    for (u64 number = 0; number < self->count; number++)
        mirror_cell(self, number);
    Py_RETURN_NONE;
}

static PyObject *slots_find(Slots *self, PyObject *given) {
    uint32_t found = *link_to(self, PyLong_AsUnsignedLongLongMask(given));
    return PyErr_Occurred() ? NULL : found ? PyLong_FromUnsignedLong(found - 1) : Py_NewRef(Py_None);
}

static PyObject *slots_release(Slots *self, PyObject *given) {
    u64 number = PyLong_AsUnsignedLongLong(given);
    if (PyErr_Occurred())
        return NULL;
    if (number >= self->count || !self->slots[number].uses)
        Py_RETURN_NONE;
    Slot *slot = &self->slots[number];
    if (!--slot->uses) {
        if (slot->next != IN_NO_BUCKET)
            *link_to(self, slot->cell) = slot->next;
        slot->next = self->free;
        self->free = number + 1;
    }
    return PyLong_FromUnsignedLong(slot->uses);
}

static Py_ssize_t slots_length(Slots *self) {
    return self->count;
}

static PyObject *slots_cell(Slots *self, Py_ssize_t number) {
    if ((u64)number >= self->count)
        return PyErr_Format(PyExc_IndexError, "there is no such slot");
    return PyLong_FromUnsignedLongLong(self->slots[number].cell);
}

static PyObject *slots_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    Py_buffer cells;
    unsigned long long seed;
    if (!PyArg_ParseTuple(arguments, "y*K", &cells, &seed))
        return NULL;
    u64 count = cells.len / sizeof(u64);
    Slots *self = (Slots *)type->tp_alloc(type, 0);
    if (self && !((self->superseded = PyList_New(0)) && make_room(self, FEWEST_SLOTS + 3 * count)))
        Py_CLEAR(self);
    if (self) {
        self->seed = seed | 1, self->fixed = self->count = count;
        for (u64 number = 0; number < count; number++)
            self->slots[number] = (Slot){.cell = ((const u64 *)cells.buf)[number]};
        link_all(self);
    }
    PyBuffer_Release(&cells);
    return (PyObject *)self;
}

static void slots_dealloc(Slots *self) {
    free(self->slots);
    free(self->buckets);
    Py_XDECREF(self->superseded);
    PyBuffer_Release(&self->mirror);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject SlotsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._packing.Slots",
    .tp_basicsize = sizeof(Slots),
    .tp_new = slots_new,
    .tp_dealloc = (destructor)slots_dealloc,
    .tp_as_sequence = &(PySequenceMethods){.sq_length = (lenfunc)slots_length, .sq_item = (ssizeargfunc)slots_cell},
    .tp_methods = (PyMethodDef[]){
        {"take", (PyCFunction)slots_take, METH_VARARGS, NULL},
        {"superseded", (PyCFunction)slots_superseded, METH_NOARGS, NULL},
        {"mirror", (PyCFunction)slots_mirror, METH_O, NULL},
        {"find", (PyCFunction)slots_find, METH_O, NULL},
        {"release", (PyCFunction)slots_release, METH_O, NULL},
        {0},
    },
};
