/* What Python sees of the datapath. tasuki.emulator.datapath.interface describes it. */
#include "datapath.h"

static PyObject *datapath_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    Loop *loop;
    double fence_s;
    if (!PyArg_ParseTuple(arguments, "O!d", &LoopType, &loop, &fence_s) || !loop_is_ours(loop))
        return NULL;
    Datapath *self = (Datapath *)type->tp_alloc(type, 0);
    if (!self)
        return NULL;
    self->loop = (Loop *)Py_NewRef(loop);
    loop->queue_between = queue_between;
    loop->is_offloaded = is_offloaded;
    loop->queue_outlet = queue_outlet;
    loop->lend_room = lend_room;
    loop->datapath = self;
    self->fence_s = fence_s;
    self->timer_at = self->shrink_at = self->trim_at = self->watch_at = self->silence_at = self->renew_at = INFINITY;
    pthread_mutex_init(&self->gate, NULL);
    pthread_mutex_init(&self->lock, NULL);
    sem_init(&self->python_has_looked, 0, 0);
    if (!(loop->in_thread = start_thread(self))) {
        PyErr_SetFromErrno(PyExc_OSError);
        Py_CLEAR(self);
    }
    return (PyObject *)self;
}

static PyObject *lock(Datapath *self, PyObject *Py_UNUSED(nothing)) {
    if (!self->loop->in_thread)
        return PyErr_Format(PyExc_RuntimeError, "the datapath's lock is already held");
    /* Whoever gives up the GIL must wait to get it back, and no packet would move meanwhile. */
    if (!try_lock(self)) {
        Py_BEGIN_ALLOW_THREADS /* The thread may need the GIL to finish its round. */
        take_lock(self);
        Py_END_ALLOW_THREADS
    }
    self->loop->in_thread = self->rang = false;
    wake(self);
    shrink_if_idle(self);
    Py_RETURN_NONE;
}

static PyObject *unlock(Datapath *self, PyObject *arguments) {
    if (!loop_is_ours(self->loop) || !PyArg_ParseTuple(arguments, "I", &self->wake_on))
        return NULL;
    self->loop->in_thread = true;
    let_thread_go_on(self);
    give_lock(self);
    Py_RETURN_NONE;
}

/* The loop stays usable, and the lock can still be taken, so that what was counted can be read. */
static PyObject *stop(Datapath *self, PyObject *Py_UNUSED(nothing)) {
    if (!self->running)
        Py_RETURN_NONE;
    if (!self->loop->in_thread)
        return PyErr_Format(PyExc_RuntimeError, "the datapath cannot be stopped while its lock is held");
    self->running = false;
    Py_BEGIN_ALLOW_THREADS
    take_lock(self);
    self->stopping = true;
    let_thread_go_on(self);
    read_clock(self);
    give_lock(self);
    pthread_join(self->thread, NULL);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static void datapath_dealloc(Datapath *self) {
    if (self->running && !self->loop->in_thread) {
        self->loop->in_thread = true;
        give_lock(self);
    }
    Py_XDECREF(stop(self, NULL));
    FOR_EACH(Link, link, self->links)
        close_session(self, link);
    FOR_EACH(Intake, intake, self->intakes)
        release(&intake->kept);
    free_outboxes(self);
    Buffer *buffers[] = {&self->gathered, &self->upcalls, &self->spare, &self->links, &self->intakes, &self->policers,
                         &self->deliveries, &self->dead_links, &self->links_ahead};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(buffers); i++)
        release(buffers[i]);
    free_streams(self);
    free(self->slots);
    PyBuffer_Release(&self->batch_budget.shared);
    close(self->epoll);
    close(self->timer);
    close(self->doorbell);
    self->loop->in_thread = false;
    self->loop->queue_between = NULL;
    self->loop->is_offloaded = NULL;
    self->loop->queue_outlet = NULL;
    self->loop->lend_room = NULL;
    Py_DECREF(self->loop);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *get_doorbell(Datapath *self, PyObject *Py_UNUSED(nothing)) {
    return PyLong_FromLong(self->doorbell);
}

/* All that follows needs the lock. */

static PyObject *take_upcalls(Datapath *self, PyObject *arguments) {
    PARSE("");
    if (self->has_blocked_links)
        resume_links(self);
    note_runs(self);
    if (self->activity & MOVED || self->loop->has_dropped)
        upcall(self, MOVED, self->loop->has_dropped, (Frame){0});
    if (self->activity & SEGMENT_RAN)
        upcall(self, SEGMENT_RAN, 0, (Frame){0});
    PyObject *taken = PyList_New(0);
    UpcallHeader header;
    for (Frame rest = contents(self->upcalls); rest.length; rest = from(rest, sizeof header + header.length)) {
        memcpy(&header, rest.bytes, sizeof header);
        add_to(&taken, Py_BuildValue("IIy#", header.kind, header.subject, rest.bytes + sizeof header,
                                     (Py_ssize_t)header.length));
    }
    note_upcalls_taken(self);
    release(&self->upcalls);
    release(&self->dead_links);
    self->activity = self->wants_python = self->loop->has_dropped = 0;
    return taken;
}

static PyObject *poll_once(Datapath *self, PyObject *arguments) {
    PARSE("");
    serve_what_is_ready(self);
    Py_RETURN_NONE;
}

static PyObject *is_behind(Datapath *self, PyObject *arguments) {
    PARSE("");
    return PyBool_FromLong(self->loop->is_behind);
}

/* Links */

static PyObject *add_link(Datapath *self, PyObject *arguments) {
    u16 number;
    Bucket credit;
    double reserve_bytes;
    PARSE("Hddd", &number, &credit.per_s, &credit.depth, &reserve_bytes);
    while (!find_link(self, number))
        append(&self->links, &(Link){.socket = -1}, sizeof(Link));
    Link *link = find_link(self, number);
    link->credit = link->inflow = (Bucket){credit.per_s, credit.depth, credit.depth, self->now};
    link->reserve_bytes = reserve_bytes;
    Py_RETURN_NONE;
}

static PyObject *set_session(Datapath *self, PyObject *arguments) {
    int socket;
    PARSE_LINK("i", &socket);
    if (socket >= 0)
        open_session(self, link, socket);
    else
        close_session(self, link);
    Py_RETURN_NONE;
}

static PyObject *set_attention(Datapath *self, PyObject *arguments) {
    int watched, tapped;
    PARSE_LINK("pp", &watched, &tapped);
    set_watched(self, link, watched);
    link->tapped = tapped;
    Py_RETURN_NONE;
}

static PyObject *stop_sending(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    link->has_stopped_sending = true;
    Py_RETURN_NONE;
}

static PyObject *spare_credit(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    usable_credit(self, link);
    return PyFloat_FromDouble(spare_bytes(link));
}

static PyObject *link_state(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    return Py_BuildValue("KdNd", link->sent_bytes, fmax(-link->credit.level, 0), PyBool_FromLong(link->unsent.used),
                         link->outbox.since);
}

static PyObject *backlog(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    u64 unread = link->socket < 0 ? 0 : unread_bytes(link) + unread_in_ring(&link->ring_in);
    return Py_BuildValue("KK", unread, link->read_bytes + link->ring_in.taken_bytes);
}

static PyObject *share_rings(Datapath *self, PyObject *arguments) {
    PARSE("");
    self->shares_rings = true;
    Py_RETURN_NONE;
}

static PyObject *write_frames(Datapath *self, PyObject *arguments) {
    Frame frames;
    double charged_bytes;
    PARSE_LINK("y#d", &frames.bytes, &frames.length, &charged_bytes);
    link->credit.level -= charged_bytes;
    return write_link(self, link, frames, (Frame){0}) ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *probe_link(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    probe(self, link);
    Py_RETURN_NONE;
}

/* Hosts */

static PyObject *set_intake(Datapath *self, PyObject *arguments) {
    Intake wanted = {0};
    PARSE("iddi", &wanted.socket, &wanted.interval_s, &wanted.phase_s, &wanted.trains);
    FOR_EACH(Intake, intake, self->intakes)
        if (intake->socket == wanted.socket) {
            intake->interval_s = wanted.interval_s;
            intake->phase_s = wanted.phase_s;
            intake->trains = wanted.trains;
            if (intake->kept.used)
                police_kept(self, intake);
            Py_RETURN_NONE;
        }
    watch_socket(self, EPOLL_CTL_ADD, wanted.socket, EPOLLIN, OF_INTAKE, self->intakes.used / sizeof wanted, 0);
    append(&self->intakes, &wanted, sizeof wanted);
    Py_RETURN_NONE;
}

static PyObject *empty_intake(Datapath *self, PyObject *arguments) {
    int socket;
    PARSE("i", &socket);
    empty_socket(self, socket);
    Py_RETURN_NONE;
}

static PyObject *stop_intake(Datapath *self, PyObject *arguments) {
    int socket;
    PARSE("i", &socket);
    FOR_EACH(Intake, intake, self->intakes)
        if (intake->socket == socket && !intake->is_stopped) {
            if (!intake->due_at)
                watch_socket(self, EPOLL_CTL_DEL, socket, EPOLLIN, OF_INTAKE, 0, 0);
            intake->due_at = 0;
            intake->is_stopped = true;
        }
    Py_RETURN_NONE;
}

static PyObject *set_policer(Datapath *self, PyObject *arguments) {
    Policer wanted = {0};
    Bucket *new = wanted.buckets;
    PARSE("I(dd)(dd)(dd)(dd)", &wanted.vni, &new[0].per_s, &new[0].depth, &new[1].per_s, &new[1].depth,
          &new[2].per_s, &new[2].depth, &new[3].per_s, &new[3].depth);
    Policer *policer = find_policer(self, wanted.vni);
    for (size_t i = 0; i < Py_ARRAY_LENGTH(wanted.buckets); i++) {
        new[i].level = policer ? policer->buckets[i].level : new[i].depth;
        new[i].at = policer ? policer->buckets[i].at : self->now;
    }
    if (policer)
        memcpy(policer->buckets, new, sizeof wanted.buckets);
    else
        append(&self->policers, &wanted, sizeof wanted);
    self->last_policer = NULL;
    Py_RETURN_NONE;
}

static PyObject *take_policed(Datapath *self, PyObject *arguments) {
    PARSE("");
    PyObject *taken = PyList_New(0);
    FOR_EACH(Policer, policer, self->policers) {
        u64 *admitted = policer->admitted, *shed = policer->shed;
        if (admitted[0] || admitted[1] || shed[0] || shed[1])
            add_to(&taken, Py_BuildValue("I(KK)(KK)", policer->vni, admitted[0], admitted[1], shed[0], shed[1]));
        admitted[0] = admitted[1] = shed[0] = shed[1] = 0;
    }
    return taken;
}

static PyObject *remove_policer(Datapath *self, PyObject *arguments) {
    u32 vni;
    PARSE("I", &vni);
    Policer *policer = find_policer(self, vni);
    if (policer) {
        self->policers.used -= sizeof *policer;
        memmove(policer, self->policers.bytes + self->policers.used, sizeof *policer);
    }
    self->last_policer = NULL;
    Py_RETURN_NONE;
}

static PyObject *clear_deliveries(Datapath *self, PyObject *arguments) {
    PARSE("");
    self->deliveries.used = 0;
    Py_RETURN_NONE;
}

static PyObject *add_delivery(Datapath *self, PyObject *arguments) {
    Delivery delivery = {0};
    PyObject *sockets;
    PARSE("LO!I", &delivery.outlet, &PyTuple_Type, &sockets, &delivery.vni);
    delivery.socket_count = PyTuple_GET_SIZE(sockets);
    if (delivery.socket_count > MOST_SOURCE_PORTS)
        return PyErr_Format(PyExc_ValueError, "a delivery has %d sockets at most", MOST_SOURCE_PORTS);
    for (size_t i = 0; i < delivery.socket_count; i++)
        if (!PyArg_Parse(PyTuple_GET_ITEM(sockets, i), "i", &delivery.sockets[i]))
            return NULL;
    append(&self->deliveries, &delivery, sizeof delivery);
    Py_RETURN_NONE;
}

#define METHOD(name, function, flags) {name, (PyCFunction)function, flags, NULL}

PyTypeObject DatapathType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._native.Datapath",
    .tp_basicsize = sizeof(Datapath),
    .tp_new = datapath_new,
    .tp_dealloc = (destructor)datapath_dealloc,
    .tp_methods = (PyMethodDef[]){
        METHOD("doorbell", get_doorbell, METH_NOARGS),
        METHOD("lock", lock, METH_NOARGS),
        METHOD("unlock", unlock, METH_VARARGS),
        METHOD("stop", stop, METH_NOARGS),
        METHOD("take_upcalls", take_upcalls, METH_VARARGS),
        METHOD("poll", poll_once, METH_VARARGS),
        METHOD("is_behind", is_behind, METH_VARARGS),
        METHOD("add_link", add_link, METH_VARARGS),
        METHOD("set_session", set_session, METH_VARARGS),
        METHOD("set_attention", set_attention, METH_VARARGS),
        METHOD("stop_sending", stop_sending, METH_VARARGS),
        METHOD("spare_bytes", spare_credit, METH_VARARGS),
        METHOD("link_state", link_state, METH_VARARGS),
        METHOD("add_sender", add_sender, METH_VARARGS),
        METHOD("remove_sender", remove_sender, METH_VARARGS),
        METHOD("put_packets", put_packets, METH_VARARGS),
        METHOD("put_message", put_message, METH_VARARGS),
        METHOD("flush", flush_outboxes, METH_VARARGS),
        METHOD("waiting_links", waiting_links, METH_VARARGS),
        METHOD("has_pieces_of", has_pieces_of, METH_VARARGS),
        METHOD("outbox_sizes", outbox_sizes, METH_VARARGS),
        METHOD("shed_pieces", shed_pieces, METH_VARARGS),
        METHOD("take_pieces", take_pieces, METH_VARARGS),
        METHOD("backlog", backlog, METH_VARARGS),
        METHOD("share_rings", share_rings, METH_VARARGS),
        METHOD("write", write_frames, METH_VARARGS),
        METHOD("probe", probe_link, METH_VARARGS),
        METHOD("add_relay", add_relay, METH_VARARGS),
        METHOD("remove_relays", remove_relays, METH_VARARGS),
        METHOD("offload_holder", offload_holder, METH_VARARGS),
        METHOD("reclaim_holder", reclaim_holder, METH_VARARGS),
        METHOD("set_intake", set_intake, METH_VARARGS),
        METHOD("set_batch_budget", set_batch_budget, METH_VARARGS),
        METHOD("stop_intake", stop_intake, METH_VARARGS),
        METHOD("empty_intake", empty_intake, METH_VARARGS),
        METHOD("set_policer", set_policer, METH_VARARGS),
        METHOD("take_policed", take_policed, METH_VARARGS),
        METHOD("lane_backlogs", lane_backlogs, METH_VARARGS),
        METHOD("shed_lane", shed_lane, METH_VARARGS),
        METHOD("remove_policer", remove_policer, METH_VARARGS),
        METHOD("clear_deliveries", clear_deliveries, METH_VARARGS),
        METHOD("add_delivery", add_delivery, METH_VARARGS),
        {0},
    },
};
