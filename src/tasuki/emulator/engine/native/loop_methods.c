/* What Python sees of the packet loop. ../_native.pyi describes it. */
#include "markers.h"
#include "cells.h"

bool loop_is_ours(Loop *self) {
    if (self->in_thread)
        PyErr_SetString(PyExc_RuntimeError, "the datapath's lock must be held");
    return !self->in_thread;
}

static PyObject *process(Loop *self, PyObject *arguments) {
    i64 link;
    Py_buffer records;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "Ly*", &link, &records))
        return NULL;
    loop_process(self, link, (Frame){records.buf, records.len});
    PyBuffer_Release(&records);
    Py_RETURN_NONE;
}

static PyObject *enter(Loop *self, PyObject *source) {
    Py_buffer records;
    if (!loop_is_ours(self) || PyObject_GetBuffer(source, &records, PyBUF_SIMPLE) < 0)
        return NULL;
    Frame rest = {records.buf, records.len}, datagram;
    self->now_s = monotonic_s();
    for (u16 tag; next_record(&rest, &tag, &datagram);)
        loop_enter(self, datagram, tag & EXCESS, false);
    if (rest.length)
        count(self, &self->untagged, MALFORMED);
    PyBuffer_Release(&records);
    Py_RETURN_NONE;
}

static PyObject *enter_frames(Loop *self, PyObject *arguments) {
    Frame header, rest, frame;
    if (!loop_is_ours(self) ||
        !PyArg_ParseTuple(arguments, "y#y#", &header.bytes, &header.length, &rest.bytes, &rest.length))
        return NULL;
    Buffer datagram = {0};
    self->now_s = monotonic_s();
    for (u16 tag; next_record(&rest, &tag, &frame); datagram.used = 0) {
        append(&datagram, header.bytes, header.length);
        append(&datagram, frame.bytes, frame.length);
        loop_enter(self, contents(datagram), tag & EXCESS, false);
    }
    release(&datagram);
    Py_RETURN_NONE;
}

static PyObject *loop_take(Loop *self, PyObject *Py_UNUSED(nothing)) {
    if (!loop_is_ours(self))
        return NULL;
    PyObject *taken = PyList_New(0);
    self->excess_s = self->is_behind ? self->excess_s : 0;
    self->has_deferred = false;
    size_t kept = 0;
    for (Outlet *outlet = self->outlets; self->outlet_count; outlet++, self->outlet_count--) {
        if (self->is_offloaded && self->is_offloaded(self->datapath, outlet->number - GATE_OUTLETS)) {
            Outlet gate = *outlet;
            *outlet = self->outlets[kept];
            self->outlets[kept++] = gate;
            continue;
        }
        if (self->queue_outlet && self->queue_outlet(self->datapath, outlet)) {
            empty_outlet(outlet);
            continue;
        }
        PyObject *records = bytes_of(&outlet->records), *origins = bytes_of(&outlet->origins);
        add_to(&taken, Py_BuildValue("LNN", outlet->number, records, origins));
        outlet->excess_bytes = 0;
    }
    self->outlet_count = kept;
    return taken;
}

static PyObject *begin_turn(Loop *self, PyObject *Py_UNUSED(nothing)) {
    if (!loop_is_ours(self))
        return NULL;
    loop_begin_turn(self);
    Py_RETURN_NONE;
}

static PyObject *has_deferred(Loop *self, PyObject *Py_UNUSED(nothing)) {
    return loop_is_ours(self) ? PyBool_FromLong(self->has_deferred) : NULL;
}

static PyObject *with_markers(Loop *self, PyObject *arguments) {
    i64 link;
    Py_buffer records;
    Frame origins;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "Ly*y#", &link, &records, &origins.bytes, &origins.length))
        return NULL;
    Frame marked = loop_with_markers(self, link, (Frame){records.buf, records.len}, origins);
    PyObject *bytes = PyBytes_FromStringAndSize((const char *)marked.bytes, marked.length);
    PyBuffer_Release(&records);
    return bytes;
}

static PyObject *loop_forget_markers(Loop *self, PyObject *arguments) {
    i64 link;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "L", &link))
        return NULL;
    forget_markers(markers_of(self, link));
    Py_RETURN_NONE;
}

/* Adds them up by outlet, since a rule may have an exit for each of hundreds of ports. */
static void take_departures(PyObject **taken, Rule *rule) {
    Exit *end = rule->exits + rule->exit_count;
    for (Exit *first = rule->exits; first < end; first++) {
        if (!first->departures)
            continue;
        i64 departures = 0;
        for (Exit *exit = first; exit < end; exit++)
            if (exit->outlet == first->outlet)
                departures += exit->departures, exit->departures = 0;
        if (departures)
            add_to(taken, Py_BuildValue("LLL", rule->tag, DEPARTED + first->outlet, departures));
    }
}

static PyObject *loop_take_counts(Loop *self, PyObject *Py_UNUSED(nothing)) {
    if (!loop_is_ours(self))
        return NULL;
    PyObject *taken = PyList_New(0);
    for (Rule *rule; (rule = self->counted); self->counted = rule->next_counted) {
        for (int event = 0; event < EVENT_COUNT; event++)
            if (rule->counts[event])
                add_to(&taken, Py_BuildValue("LiK", rule->tag, event, rule->counts[event]));
        for (size_t i = 0; i < rule->number_count; rule->arrivals[i++] = 0)
            if (rule->arrivals[i])
                add_to(&taken, Py_BuildValue("LLK", rule->tag, ARRIVED + rule->numbers[i], rule->arrivals[i]));
        take_departures(&taken, rule);
        memset(rule->counts, 0, sizeof rule->counts);
        rule->counted = false;
    }
    return taken;
}

static PyObject *loop_set_most_carried(Loop *self, PyObject *arguments) {
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "L", &self->most_carried_bytes))
        return NULL;
    Py_RETURN_NONE;
}

static void drop_rule(Rule **place) {
    Rule *rule = *place;
    *place = rule->next;
    Py_XDECREF(rule->machine);
    PyBuffer_Release(&rule->kept);
    PyBuffer_Release(&rule->lane_numbers);
    PyBuffer_Release(&rule->lease_ends);
    PyBuffer_Release(&rule->renewals);
    release(&rule->ways_out);
    PyBuffer_Release(&rule->windows);
    PyMem_Free(rule->tables);
    PyMem_Free(rule);
}

/* Removes a rule. Its counts would be lost with it, so all counts are taken first, and returned. */
static PyObject *loop_remove(Loop *self, PyObject *key) {
    i64 number = PyLong_AsLongLong(key);
    PyObject *counts = PyErr_Occurred() ? NULL : loop_take_counts(self, NULL);
    if (counts && *find_rule(self, number))
        drop_rule(find_rule(self, number));
    return counts;
}

static PyObject *loop_add(Loop *self, PyObject *arguments) {
    Rule head = {.holder = NO_TAG, .large_bytes = LARGEST_PACKET_BYTES, .ordered_group = -1};
    PyObject *machine;
    const char *numbers, *exits;
    Py_ssize_t numbers_bytes, exits_bytes;
    int may_defer = false, sheds_excess = false;
    if (!loop_is_ours(self) ||
        !PyArg_ParseTuple(arguments, "LLy#y#OLLL|ppLL", &head.key, &head.tag, &numbers, &numbers_bytes, &exits,
                          &exits_bytes, &machine, &head.in_port, &head.too_big.outlet, &head.too_big.most_bytes,
                          &may_defer, &sheds_excess, &head.large_bytes, &head.holder))
        return NULL;
    if (machine != Py_None && !Py_IS_TYPE(machine, &MachineType))
        return PyErr_Format(PyExc_TypeError, "the native loop can run only a native machine");
    head.number_count = numbers_bytes / sizeof(i64);
    head.exit_count = exits_bytes / sizeof(Exit);
    head.too_big.tag = head.tag;
    head.may_defer = may_defer;
    head.sheds_excess = sheds_excess;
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

static Rule *rule_to_change(Loop *self, i64 key) {
    Rule *rule = *find_rule(self, key);
    if (!rule)
        PyErr_SetString(PyExc_KeyError, "there is no such rule");
    return rule;
}

static PyObject *set_ordering(Loop *self, PyObject *arguments) {
    i64 tag, earlier_passes, group, copy_bits;
    int sees_flows;
    Frame tables;
    Rule *rule;
    if (!loop_is_ours(self) ||
        !PyArg_ParseTuple(arguments, "Ly#LLLp", &tag, &tables.bytes, &tables.length, &earlier_passes, &group, &copy_bits,
                          &sees_flows) ||
        !(rule = rule_to_change(self, tag)))
        return NULL;
    i64 *numbers = PyMem_Realloc(rule->tables, tables.length);
    if (!numbers)
        return PyErr_NoMemory();
    rule->tables = memcpy(numbers, tables.bytes, tables.length);
    rule->table_count = tables.length / sizeof(i64);
    for (size_t i = 0; i < rule->table_count; i++) {
        MarkTable *table = mark_table(self, numbers[i]);
        numbers[i] = table - (MarkTable *)self->mark_tables.bytes;
    }
    rule->sees_flows = sees_flows;
    rule->earlier_passes = earlier_passes;
    rule->ordered_group = group;
    rule->renumbering.copy_bits = copy_bits;
    Py_RETURN_NONE;
}

static PyObject *set_lanes(Loop *self, PyObject *arguments) {
    i64 key;
    u64 first;
    PyObject *numbers;
    Rule *rule;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "LKO", &key, &first, &numbers) ||
        !(rule = rule_to_change(self, key)))
        return NULL;
    PyBuffer_Release(&rule->lane_numbers);
    rule->lane_numbers = (Py_buffer){0};
    rule->first_lane = first;
    return PyObject_GetBuffer(numbers, &rule->lane_numbers, PyBUF_WRITABLE) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *set_lease_ends(Loop *self, PyObject *arguments) {
    i64 key, tenant;
    PyObject *ends;
    Rule *rule;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "LOL", &key, &ends, &tenant) || !(rule = rule_to_change(self, key)))
        return NULL;
    PyBuffer_Release(&rule->lease_ends);
    rule->lease_ends = (Py_buffer){0};
    rule->tenant = tenant;
    return PyObject_GetBuffer(ends, &rule->lease_ends, PyBUF_WRITABLE) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *set_renewals(Loop *self, PyObject *arguments) {
    i64 key;
    PyObject *words;
    Py_buffer renewals;
    Rule *rule;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "LO", &key, &words) || !(rule = rule_to_change(self, key)) ||
        PyObject_GetBuffer(words, &renewals, PyBUF_WRITABLE) < 0)
        return NULL;
    if ((size_t)renewals.len != sizeof(Renewals) + rule->lease_ends.len / sizeof(double) * sizeof(LaneProbes)) {
        PyBuffer_Release(&renewals);
        return PyErr_Format(PyExc_ValueError, "the renewals do not fit the rule's leases");
    }
    PyBuffer_Release(&rule->renewals);
    rule->renewals = renewals;
    Py_RETURN_NONE;
}

static PyObject *set_ways_out(Loop *self, PyObject *arguments) {
    i64 tag;
    Frame exits;
    Rule *rule;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "Ly#", &tag, &exits.bytes, &exits.length) ||
        !(rule = rule_to_change(self, tag)))
        return NULL;
    rule->is_last = true;
    rule->ways_out.used = 0;
    append(&rule->ways_out, exits.bytes, exits.length - exits.length % sizeof(Exit));
    Py_RETURN_NONE;
}

static PyObject *set_windows(Loop *self, PyObject *arguments) {
    i64 key;
    PyObject *windows;
    Rule *rule;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "LO", &key, &windows) || !(rule = rule_to_change(self, key)))
        return NULL;
    PyBuffer_Release(&rule->windows);
    rule->windows = (Py_buffer){0};
    return PyObject_GetBuffer(windows, &rule->windows, PyBUF_WRITABLE) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *held(Loop *self, PyObject *arguments) {
    i64 key;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "L", &key))
        return NULL;
    PyObject *groups = PyList_New(0);
    FOR_EACH(LaneHold, hold, self->holds)
        if (hold->key == key)
            add_to(&groups, Py_BuildValue("Lk", hold->group, held_packets(hold)));
    return groups;
}

static PyObject *release_held(Loop *self, PyObject *Py_UNUSED(nothing)) {
    if (!loop_is_ours(self))
        return NULL;
    self->now_s = monotonic_s();
    loop_release_held(self);
    return PyBool_FromLong(loop_release_due_at(self) <= self->now_s);
}

static PyObject *give_up_held(Loop *self, PyObject *arguments) {
    i64 key;
    int is_all;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "Lp", &key, &is_all))
        return NULL;
    loop_give_up_held(self, key, is_all);
    Py_RETURN_NONE;
}

static PyObject *keep_counts(Loop *self, PyObject *arguments) {
    i64 key;
    PyObject *words;
    Py_buffer row;
    Rule *rule;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "LO", &key, &words) ||
        !(rule = key == NO_TAG ? &self->untagged : rule_to_change(self, key)) ||
        PyObject_GetBuffer(words, &row, PyBUF_WRITABLE) < 0)
        return NULL;
    if (row.len != ROW_WORDS * sizeof(u64) || (uintptr_t)row.buf % sizeof(u64)) {
        PyBuffer_Release(&row);
        return PyErr_Format(PyExc_ValueError, "a row of counts has %d aligned words", ROW_WORDS);
    }
    PyBuffer_Release(&rule->kept);
    rule->kept = row;
    Py_RETURN_NONE;
}

static PyObject *loop_marks(Loop *self, PyObject *arguments) {
    i64 number;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "L", &number))
        return NULL;
    Buffer *table = &mark_table(self, number)->highest;
    return PyBytes_FromStringAndSize((char *)table->bytes, table->used);
}

static PyObject *loop_merge_marks(Loop *self, PyObject *arguments) {
    i64 number;
    Frame snapshot;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "Ly#", &number, &snapshot.bytes, &snapshot.length))
        return NULL;
    merge_marks(mark_table(self, number), snapshot);
    Py_RETURN_NONE;
}

static PyObject *loop_forget_marks(Loop *self, PyObject *arguments) {
    i64 number;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "L", &number))
        return NULL;
    MarkTable *table = mark_table(self, number);
    forget_marks(self->mark_tables, table);
    Py_RETURN_NONE;
}

static PyObject *set_sampled(Loop *self, PyObject *arguments) {
    i64 tag;
    int is_sampled;
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "Lp", &tag, &is_sampled))
        return NULL;
    if (*find_rule(self, tag))
        (*find_rule(self, tag))->is_sampled = is_sampled;
    Py_RETURN_NONE;
}

static PyObject *keep_strays(Loop *self, PyObject *arguments) {
    if (!loop_is_ours(self) || !PyArg_ParseTuple(arguments, "L", &self->stray_room_bytes))
        return NULL;
    Py_RETURN_NONE;
}

static int loop_init(Loop *self, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    self->untagged.tag = NO_TAG;
    return PyArg_ParseTuple(arguments, "LL", &self->most_carried_bytes, &clock_lead_us) ? 0 : -1;
}

static void loop_dealloc(Loop *self) {
    for (size_t i = 0; i < BUCKET_COUNT; i++)
        while (self->buckets[i])
            drop_rule(&self->buckets[i]);
    for (size_t i = 0; i < self->outlet_room; i++) {
        empty_outlet(&self->outlets[i]);
        release(&self->outlets[i].records);
        release(&self->outlets[i].origins);
    }
    for (size_t link = 0; link < self->markers.used / sizeof(Markers); link++)
        forget_markers(markers_of(self, link));
    FOR_EACH(MarkTable, table, self->mark_tables)
        forget_marks(self->mark_tables, table);
    loop_free_holds(self);
    PyBuffer_Release(&self->untagged.kept);
    release(&self->mark_tables);
    release(&self->markers);
    release(&self->marked);
    release(&self->ran);
    free(self->outlets);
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
        {"set_most_carried", (PyCFunction)loop_set_most_carried, METH_VARARGS, NULL},
        {"remove", (PyCFunction)loop_remove, METH_O, NULL},
        {"set_ordering", (PyCFunction)set_ordering, METH_VARARGS, NULL},
        {"set_lanes", (PyCFunction)set_lanes, METH_VARARGS, NULL},
        {"set_lease_ends", (PyCFunction)set_lease_ends, METH_VARARGS, NULL},
        {"set_renewals", (PyCFunction)set_renewals, METH_VARARGS, NULL},
        {"set_ways_out", (PyCFunction)set_ways_out, METH_VARARGS, NULL},
        {"set_windows", (PyCFunction)set_windows, METH_VARARGS, NULL},
        {"held", (PyCFunction)held, METH_VARARGS, NULL},
        {"release_held", (PyCFunction)release_held, METH_NOARGS, NULL},
        {"give_up_held", (PyCFunction)give_up_held, METH_VARARGS, NULL},
        {"keep_counts", (PyCFunction)keep_counts, METH_VARARGS, NULL},
        {"marks", (PyCFunction)loop_marks, METH_VARARGS, NULL},
        {"merge_marks", (PyCFunction)loop_merge_marks, METH_VARARGS, NULL},
        {"forget_marks", (PyCFunction)loop_forget_marks, METH_VARARGS, NULL},
        {"set_sampled", (PyCFunction)set_sampled, METH_VARARGS, NULL},
        {"keep_strays", (PyCFunction)keep_strays, METH_VARARGS, NULL},
        {"process", (PyCFunction)process, METH_VARARGS, NULL},
        {"enter", (PyCFunction)enter, METH_O, NULL},
        {"enter_frames", (PyCFunction)enter_frames, METH_VARARGS, NULL},
        {"with_markers", (PyCFunction)with_markers, METH_VARARGS, NULL},
        {"forget_markers", (PyCFunction)loop_forget_markers, METH_VARARGS, NULL},
        {"begin_turn", (PyCFunction)begin_turn, METH_NOARGS, NULL},
        {"has_deferred", (PyCFunction)has_deferred, METH_NOARGS, NULL},
        {"take", (PyCFunction)loop_take, METH_NOARGS, NULL},
        {"take_counts", (PyCFunction)loop_take_counts, METH_NOARGS, NULL},
        {0},
    },
};
