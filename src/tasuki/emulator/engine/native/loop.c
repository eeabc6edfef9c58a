/* The twin of tasuki.forwarding.packets.PacketLoop, which is the one to read first. */
#include "records.h"

enum {
    ENTERED, RAN, PROGRAM, NO_SUCH_PORT, NO_PATH, TOO_BIG, OVER_BUDGET, UNKNOWN_TAG, UNKNOWN_VNI, MALFORMED,
    ARRIVED, EVENT_COUNT = ARRIVED, DEPARTED = ARRIVED + (1 << 16),
};
enum { NO_TAG = -1, NO_OUTLET = -1, VNI_KEY = 1 << 24, BUCKET_COUNT = 256 };
enum { VXLAN_HEADER_BYTES = 8, VXLAN_HAS_VNI = 0x08, ETHERNET_HEADER_BYTES = 14 };

typedef int64_t i64;

/* ../loop.py packs these as 64-bit words. `place` is where the outlet was last found. */
typedef struct {
    i64 group, outlet, tag, most_bytes, place, departures;
} Exit;

/* For a tag, `numbers` are the links that may send it. For a VNI, they are the bounds between its groups. */
typedef struct Rule {
    struct Rule *next, *next_counted;
    Machine *machine;
    i64 key, tag, in_port, *numbers;
    Exit too_big, *exits;
    size_t number_count, exit_count;
    bool counted;
    u64 counts[EVENT_COUNT], *arrivals; /* `arrivals` has one for each link in `numbers`. */
} Rule;

typedef struct {
    i64 number;
    Growing records, origins;
} Outlet;

typedef struct {
    PyObject_HEAD
    i64 most_carried_bytes;
    Rule *buckets[BUCKET_COUNT], *counted, untagged;
    Outlet *outlets;
    size_t outlet_count;
} Loop;

static inline Rule **find_rule(Loop *self, i64 key) {
    Rule **place = &self->buckets[(u64)key % BUCKET_COUNT];
    while (*place && (*place)->key != key)
        place = &(*place)->next;
    return place;
}

static inline void mark_counted(Loop *self, Rule *rule) {
    if (!rule->counted) {
        rule->counted = true;
        rule->next_counted = self->counted;
        self->counted = rule;
    }
}

static inline bool count(Loop *self, Rule *rule, int event) {
    mark_counted(self, rule);
    rule->counts[event]++;
    return true;
}

static inline Exit *find_exit(Rule *rule, i64 group) {
    for (size_t i = 0; i < rule->exit_count; i++)
        if (rule->exits[i].group == group)
            return &rule->exits[i];
    return NULL;
}

static inline Outlet *find_outlet(Loop *self, Exit *exit) {
    size_t place = exit->place;
    if (place < self->outlet_count && self->outlets[place].number == exit->outlet)
        return &self->outlets[place];
    for (place = 0; place < self->outlet_count && self->outlets[place].number != exit->outlet;)
        place++;
    if (place == self->outlet_count) {
        Outlet *outlets = PyMem_Realloc(self->outlets, (place + 1) * sizeof *outlets);
        if (!outlets)
            return (Outlet *)PyErr_NoMemory();
        self->outlets = outlets;
        self->outlets[self->outlet_count++] = (Outlet){.number = exit->outlet};
    }
    exit->place = place;
    return &self->outlets[place];
}

static inline bool append(Loop *self, Rule *rule, Exit *exit, Frame packet) {
    Outlet *outlet = find_outlet(self, exit);
    u32 origin = (u32)rule->tag << 16 | (u16)exit->group;
    return outlet && append_record(&outlet->records, exit->tag, packet) && append_word(&outlet->origins, origin);
}

static inline bool leave(Loop *self, Rule *rule, Exit *exit, Frame packet) {
    if (!exit || exit->outlet == NO_OUTLET)
        return count(self, rule, NO_PATH);
    if ((i64)packet.length > Py_MIN(exit->most_bytes, LARGEST_PACKET_BYTES))
        return count(self, rule, TOO_BIG);
    mark_counted(self, rule);
    exit->departures++;
    return append(self, rule, exit, packet);
}

static inline bool leave_segment(Loop *self, Rule *rule, Packet packet) {
    count(self, rule, RAN);
    if (packet.port == NO_PORT)
        return count(self, rule, PROGRAM);
    Exit *exit = find_exit(rule, packet.port);
    if (!exit)
        return count(self, rule, NO_SUCH_PORT);
    if ((i64)packet.carried_bytes > self->most_carried_bytes)
        return count(self, rule, OVER_BUDGET);
    return leave(self, rule, exit, packet.frame);
}

/* Packets that came one after another for one machine. */
typedef struct {
    Packet packets[LANES];
    Rule *rules[LANES];
    size_t count;
    u64 now_us;
} Gathered;

static bool run(Loop *self, Gathered *gathered) {
    size_t count = gathered->count;
    gathered->count = 0;
    bool fine = !count || machine_run(gathered->rules[0]->machine, gathered->packets, count, gathered->now_us);
    for (size_t lane = 0; fine && lane < count; lane++)
        fine = leave_segment(self, gathered->rules[lane], gathered->packets[lane]);
    return fine;
}

static inline bool pass(Loop *self, Rule *rule, Frame frame, Gathered *gathered) {
    bool joins = gathered->count && gathered->count < LANES && gathered->rules[0]->machine == rule->machine;
    if (!joins && !run(self, gathered))
        return false;
    if (!rule->machine)
        return leave(self, rule, find_exit(rule, 0), frame);
    gathered->packets[gathered->count] = (Packet){.port = rule->in_port, .frame = frame};
    gathered->rules[gathered->count++] = rule;
    return true;
}

static inline bool admit(Loop *self, Rule *rule, i64 link) {
    for (size_t i = 0; rule && i < rule->number_count; i++)
        if (rule->numbers[i] == link) {
            mark_counted(self, rule);
            rule->arrivals[i]++;
            return true;
        }
    return false;
}

static inline bool enter(Loop *self, Frame datagram) {
    Frame frame = from(datagram, VXLAN_HEADER_BYTES);
    const u8 *header = datagram.bytes;
    if (frame.length < ETHERNET_HEADER_BYTES || !(header[0] & VXLAN_HAS_VNI))
        return count(self, &self->untagged, MALFORMED);
    Rule *rule = *find_rule(self, VNI_KEY | header[4] << 16 | header[5] << 8 | header[6]);
    if (!rule)
        return count(self, &self->untagged, UNKNOWN_VNI);
    count(self, rule, ENTERED);
    if ((i64)frame.length > rule->too_big.most_bytes)
        return append(self, rule, &rule->too_big, frame);
    size_t group = 0;
    for (u32 hash = rule->number_count ? flow_hash(frame) : 0; group < rule->number_count; group++)
        if (rule->numbers[group] > hash)
            break;
    return leave(self, rule, find_exit(rule, group), frame);
}

static PyObject *end_batch(Loop *self, Py_buffer *records, Frame rest, bool fine) {
    if (fine && rest.length)
        count(self, &self->untagged, MALFORMED);
    PyBuffer_Release(records);
    return fine ? Py_NewRef(Py_None) : NULL;
}

static PyObject *loop_process(Loop *self, PyObject *arguments) {
    i64 link;
    Py_buffer records;
    if (!PyArg_ParseTuple(arguments, "Ly*", &link, &records))
        return NULL;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    Gathered gathered = {.now_us = now.tv_sec * 1000000 + now.tv_nsec / 1000};
    Frame rest = {records.buf, records.len}, frame;
    bool fine = true;
    for (u16 tag; fine && next_record(&rest, &tag, &frame);) {
        Rule *rule = *find_rule(self, tag);
        bool admitted = admit(self, rule, link);
        fine = admitted ? pass(self, rule, frame, &gathered) : count(self, &self->untagged, UNKNOWN_TAG);
    }
    return end_batch(self, &records, rest, fine && run(self, &gathered));
}

static PyObject *loop_enter(Loop *self, PyObject *source) {
    Py_buffer records;
    if (PyObject_GetBuffer(source, &records, PyBUF_SIMPLE) < 0)
        return NULL;
    Frame rest = {records.buf, records.len}, datagram;
    bool fine = true;
    for (u16 tag; fine && next_record(&rest, &tag, &datagram);)
        fine = enter(self, datagram);
    return end_batch(self, &records, rest, fine);
}

/* Takes over the reference to `item`. On a failure the list is dropped, and stays NULL. */
static void add_to(PyObject **list, PyObject *item) {
    if (!item || (*list && PyList_Append(*list, item) < 0))
        Py_CLEAR(*list);
    Py_XDECREF(item);
}

static PyObject *loop_take(Loop *self, PyObject *Py_UNUSED(nothing)) {
    PyObject *taken = PyList_New(0);
    for (size_t i = 0; i < self->outlet_count; i++) {
        Outlet *outlet = &self->outlets[i];
        add_to(&taken, Py_BuildValue("LNN", outlet->number, finish(&outlet->records), finish(&outlet->origins)));
    }
    self->outlet_count = 0;
    return taken;
}

static PyObject *loop_take_counts(Loop *self, PyObject *Py_UNUSED(nothing)) {
    PyObject *taken = PyList_New(0);
    for (Rule *rule; (rule = self->counted); self->counted = rule->next_counted) {
        for (int event = 0; event < EVENT_COUNT; event++)
            if (rule->counts[event])
                add_to(&taken, Py_BuildValue("LiK", rule->tag, event, rule->counts[event]));
        for (size_t i = 0; i < rule->number_count; rule->arrivals[i++] = 0)
            if (rule->arrivals[i])
                add_to(&taken, Py_BuildValue("LLK", rule->tag, ARRIVED + rule->numbers[i], rule->arrivals[i]));
        for (Exit *exit = rule->exits; exit < rule->exits + rule->exit_count; exit++->departures = 0)
            if (exit->departures)
                add_to(&taken, Py_BuildValue("LLL", rule->tag, DEPARTED + exit->outlet, exit->departures));
        memset(rule->counts, 0, sizeof rule->counts);
        rule->counted = false;
    }
    return taken;
}

static void drop_rule(Rule **place) {
    Rule *rule = *place;
    *place = rule->next;
    Py_XDECREF(rule->machine);
    PyMem_Free(rule);
}

/* Its counts would go with it, so all counts are taken first, and returned. */
static PyObject *loop_remove(Loop *self, PyObject *key) {
    Rule **place = find_rule(self, PyLong_AsLongLong(key));
    PyObject *counts = PyErr_Occurred() ? NULL : loop_take_counts(self, NULL);
    if (counts && *place)
        drop_rule(place);
    return counts;
}

static PyObject *loop_add(Loop *self, PyObject *arguments) {
    Rule head = {0};
    PyObject *machine;
    const char *numbers, *exits;
    Py_ssize_t numbers_bytes, exits_bytes;
    if (!PyArg_ParseTuple(arguments, "LLy#y#OLLL", &head.key, &head.tag, &numbers, &numbers_bytes, &exits,
                          &exits_bytes, &machine, &head.in_port, &head.too_big.outlet, &head.too_big.most_bytes))
        return NULL;
    if (machine != Py_None && !Py_IS_TYPE(machine, &MachineType))
        return PyErr_Format(PyExc_TypeError, "the native loop can run only a native machine");
    head.number_count = numbers_bytes / sizeof(i64);
    head.exit_count = exits_bytes / sizeof(Exit);
    head.too_big.tag = head.tag;
    Rule *rule = PyMem_Malloc(sizeof head + exits_bytes + 2 * numbers_bytes);
    if (!rule)
        return PyErr_NoMemory();
    *rule = head;
    rule->exits = memcpy(rule + 1, exits, exits_bytes);
    rule->numbers = memcpy(rule->exits + head.exit_count, numbers, numbers_bytes);
    rule->arrivals = memset(rule->numbers + head.number_count, 0, numbers_bytes);
    rule->machine = machine == Py_None ? NULL : (Machine *)Py_NewRef(machine);
    Rule **place = find_rule(self, rule->key);
    rule->next = *place;
    *place = rule;
    Py_RETURN_NONE;
}

static int loop_init(Loop *self, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    self->untagged.tag = NO_TAG;
    return PyArg_ParseTuple(arguments, "L", &self->most_carried_bytes) ? 0 : -1;
}

static void loop_dealloc(Loop *self) {
    for (size_t i = 0; i < BUCKET_COUNT; i++)
        while (self->buckets[i])
            drop_rule(&self->buckets[i]);
    for (size_t i = 0; i < self->outlet_count; i++) {
        Py_XDECREF(self->outlets[i].records.bytes);
        Py_XDECREF(self->outlets[i].origins.bytes);
    }
    PyMem_Free(self->outlets);
    Py_TYPE(self)->tp_free(self);
}

PyTypeObject LoopType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._native.Loop",
    .tp_basicsize = sizeof(Loop),
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)loop_init,
    .tp_dealloc = (destructor)loop_dealloc,
    .tp_methods = (PyMethodDef[]){
        {"add", (PyCFunction)loop_add, METH_VARARGS, NULL},
        {"remove", (PyCFunction)loop_remove, METH_O, NULL},
        {"process", (PyCFunction)loop_process, METH_VARARGS, NULL},
        {"enter", (PyCFunction)loop_enter, METH_O, NULL},
        {"take", (PyCFunction)loop_take, METH_NOARGS, NULL},
        {"take_counts", (PyCFunction)loop_take_counts, METH_NOARGS, NULL},
        {0},
    },
};
