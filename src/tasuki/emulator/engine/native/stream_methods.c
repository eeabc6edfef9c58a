/* How Python offloads relays and holders, and reclaims them. ../_native.pyi describes it. */
#include "streams.h"

PyObject *add_relay(Datapath *self, PyObject *arguments) {
    Relay relay;
    PARSE("Kp(HH)(HH)", &relay.generation, &relay.goes_back, &relay.link, &relay.tag, &relay.next_link,
          &relay.next_tag);
    append(&self->relays, &relay, sizeof relay);
    Py_RETURN_NONE;
}

PyObject *remove_relays(Datapath *self, PyObject *arguments) {
    u64 generation;
    PARSE("K", &generation);
    Relay *relays = (Relay *)self->relays.bytes;
    for (size_t i = self->relays.used / sizeof(Relay); i--;)
        if (relays[i].generation == generation)
            remove_item(&self->relays, relays + i, sizeof(Relay));
    Py_RETURN_NONE;
}

static void free_holder(Holder *holder) {
    FOR_EACH(Copy, copy, holder->copies) {
        PyBuffer_Release(&copy->name);
        PyBuffer_Release(&copy->changed);
        release_cells(&copy->cells);
    }
    FOR_EACH(Py_buffer, ring, holder->rings)
        PyBuffer_Release(ring);
    PyBuffer_Release(&holder->log_ring);
    PyBuffer_Release(&holder->synced);
    PyBuffer_Release(&holder->sync_rest_s);
    release_lots(holder, 0);
    release(&holder->rings);
    release(&holder->receipted_digests);
    release(&holder->copies);
    release(&holder->subscribers);
    release(&holder->lots);
}

static bool add_copy(Holder *holder, PyObject *fields) {
    Copy copy;
    if (!PyArg_Parse(fields, "(y*(w*w*w*IL)LK)", &copy.name, &copy.cells.values, &copy.cells.marks, &copy.changed,
                     &copy.cells.value_bytes, &copy.time_position, &copy.mark_table, &copy.recovered_in))
        return false;
    measure_cells(&copy.cells);
    append(&holder->copies, &copy, sizeof copy);
    if (copy.changed.len != sizeof(u64) || (uintptr_t)copy.changed.buf % sizeof(u64))
        return PyErr_Format(PyExc_ValueError, "the flag for changes must be one aligned word");
    if (copy.time_position >= 0 && !has_time_at(&copy.cells, copy.time_position))
        return PyErr_Format(PyExc_ValueError, "a bucket's time must lie inside its cell");
    return true;
}

static bool add_subscriber(Holder *holder, PyObject *fields) {
    Subscriber added;
    if (!PyArg_Parse(fields, "(Kp(HH))", &added.generation, &added.goes_back, &added.link, &added.tag))
        return false;
    append(&holder->subscribers, &added, sizeof added);
    return true;
}

static bool add_ring(Holder *holder, PyObject *count) {
    Py_buffer ring;
    if (!PyArg_Parse(count, "y*", &ring))
        return false;
    append(&holder->rings, &ring, sizeof ring);
    return ring.len == sizeof(u64) || PyErr_Format(PyExc_ValueError, "a count of digests must be one word");
}

static bool add_lot(Holder *holder, PyObject *fields) {
    Lot lot = {0};
    Frame records, origins;
    if (!PyArg_Parse(fields, "(y#y#kKI)", &records.bytes, &records.length, &origins.bytes, &origins.length,
                     &lot.cell_bytes, &lot.position, &lot.ticks))
        return false;
    append(&lot.records, records.bytes, records.length);
    append(&lot.origins, origins.bytes, origins.length);
    append(&holder->lots, &lot, sizeof lot);
    holder->lot_count++;
    return true;
}

static bool add_syncing_lot(Holder *holder, PyObject *fields) {
    holder->syncing_count++;
    return add_lot(holder, fields);
}

/* Each signal that a sync has ended begins a round, so nothing needs to read it. */
static bool add_log_syncs(Datapath *self, Holder *holder, PyObject *signals) {
    int published;
    if (signals == Py_None || !holder->is_running)
        return true;
    if (!PyArg_Parse(signals, "(y*y*ii)", &holder->synced, &holder->sync_rest_s, &holder->sync_wanted, &published))
        return false;
    watch_socket(self, EPOLL_CTL_ADD, published, EPOLLIN | EPOLLET, OF_LOG, 0, 0);
    return (holder->synced.len == sizeof(u64) && holder->sync_rest_s.len == sizeof(double)) ||
           PyErr_Format(PyExc_ValueError, "a position and a rest must each be one word");
}

static bool add_log_ring(Holder *holder, PyObject *ring) {
    return ring == Py_None || (PyArg_Parse(ring, "w*", &holder->log_ring) && is_ring(&holder->log_ring));
}

static bool add_all(Holder *holder, PyObject *list, bool (*add)(Holder *, PyObject *)) {
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(list); i++)
        if (!add(holder, PyList_GET_ITEM(list, i)))
            return false;
    return true;
}

PyObject *offload_holder(Datapath *self, PyObject *arguments) {
    Holder holder = {0};
    Pacing *pacing = &holder.pacing;
    PyObject *copies, *subscribers, *rings, *lots, *log_ring, *log_syncs, *syncing;
    Frame records, origins;
    PARSE("L(HH)ppp(KKK)O!O!O!y#y#d(dddddII)OO!IOO!", &holder.number, &holder.link, &holder.tag, &holder.is_lone,
          &holder.goes_back, &holder.is_running, &holder.generation, &holder.round, &holder.serial, &PyList_Type, &copies,
          &PyList_Type, &subscribers, &PyList_Type, &rings, &records.bytes, &records.length, &origins.bytes,
          &origins.length, &holder.bytes_per_s, &pacing->tick_s, &pacing->least_rest_s, &pacing->longest_rest_s,
          &pacing->overhead_share, &pacing->longest_backlog_s, &pacing->most_ticks,
          &pacing->most_sync_ticks, &log_ring, &PyList_Type, &lots, &holder.lag_ticks, &log_syncs, &PyList_Type, &syncing);
    if (!add_all(&holder, copies, add_copy) || !add_all(&holder, subscribers, add_subscriber) ||
        !add_all(&holder, rings, add_ring) || !add_all(&holder, syncing, add_syncing_lot) ||
        !add_all(&holder, lots, add_lot) || !add_log_ring(&holder, log_ring) || !add_log_syncs(self, &holder, log_syncs)) {
        free_holder(&holder);
        return NULL;
    }
    /* Python may not have counted the last runs yet, and one export too many does no harm. */
    holder.has_run = holder.is_running;
    holder.tick_at = holder.is_running ? self->now + pacing->tick_s : 0;
    holder.rests_until = self->now;
    append(&self->holders, &holder, sizeof holder);
    loop_put_back(self->loop, GATE_OUTLETS + holder.number, records, origins);
    Py_RETURN_NONE;
}

PyObject *reclaim_holder(Datapath *self, PyObject *arguments) {
    i64 number;
    PARSE("L", &number);
    note_runs(self);
    Holder *holder = find_holder(self, number);
    if (!holder)
        return PyErr_Format(PyExc_KeyError, "holder %lld is not offloaded", number);
    PyObject *syncing = PyList_New(0), *lots = PyList_New(0);
    for (size_t i = 0; i < holder->syncing_count; i++) {
        Lot *lot = (Lot *)holder->lots.bytes + i;
        add_to(&syncing, Py_BuildValue("NNKIN", bytes_of(&lot->records), bytes_of(&lot->origins), lot->position,
                                       lot->ticks, bytes_of(&lot->digests)));
    }
    for (size_t i = holder->syncing_count; i < holder->lot_count; i++) {
        Lot *lot = (Lot *)holder->lots.bytes + i;
        add_to(&lots, Py_BuildValue("NNNIN", bytes_of(&lot->updates), bytes_of(&lot->records), bytes_of(&lot->origins),
                                    lot->ticks, bytes_of(&lot->digests)));
    }
    PyObject *state = Py_BuildValue("KNNIdNN", holder->serial, PyBool_FromLong(holder->has_run), lots,
                                    holder->lag_ticks, holder->bytes_per_s, bytes_of(&holder->receipted_digests),
                                    syncing);
    free_holder(holder);
    remove_item(&self->holders, holder, sizeof *holder);
    return state;
}

void free_streams(Datapath *self) {
    FOR_EACH(Holder, holder, self->holders)
        free_holder(holder);
    release(&self->holders);
    release(&self->relays);
}
