/* What Python sees of the outboxes. tasuki.emulator.datapath.outboxes adapts it for the forwarding machine. */
#include "datapath.h"

PyObject *add_sender(Datapath *self, PyObject *arguments) {
    Sender sender = {0};
    PyObject *reservations;
    PARSE("KLIIO!", &sender.generation, &sender.deployment, &sender.first_tag, &sender.tag_count, &PyList_Type,
          &reservations);
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(reservations); i++) {
        Reservation each;
        if (!PyArg_Parse(PyList_GET_ITEM(reservations, i), "(L(dd))", &each.link, each.bytes_per_s, each.bytes_per_s + 1)) {
            release(&sender.reservations);
            return NULL;
        }
        append(&sender.reservations, &each, sizeof each);
    }
    append(&self->senders, &sender, sizeof sender);
    Py_RETURN_NONE;
}

PyObject *remove_sender(Datapath *self, PyObject *arguments) {
    u64 generation;
    PARSE("K", &generation);
    Sender *sender = find_sender(self, generation);
    if (sender) {
        release(&sender->reservations);
        remove_item(&self->senders, sender, sizeof *sender);
    }
    Py_RETURN_NONE;
}

PyObject *put_packets(Datapath *self, PyObject *arguments) {
    Frame records, origins;
    PARSE_LINK("y#y#", &records.bytes, &records.length, &origins.bytes, &origins.length);
    queue_packets(self, link, records, origins);
    Py_RETURN_NONE;
}

PyObject *put_message(Datapath *self, PyObject *arguments) {
    i64 deployment;
    u64 generation, charged_bytes;
    Frame frame;
    int lane;
    PARSE_LINK("LKy#Ki", &deployment, &generation, &frame.bytes, &frame.length, &charged_bytes, &lane);
    queue_message(self, link, deployment, generation, frame, charged_bytes, lane);
    Py_RETURN_NONE;
}

PyObject *flush_outboxes(Datapath *self, PyObject *arguments) {
    PARSE("");
    send_outboxes(self);
    bool has_sent_awaited = self->has_sent_awaited;
    self->has_sent_awaited = false;
    return PyBool_FromLong(has_sent_awaited);
}

PyObject *waiting_links(Datapath *self, PyObject *arguments) {
    PARSE("");
    PyObject *numbers = PyList_New(0);
    FOR_EACH(i64, number, self->waiting_links)
        add_to(&numbers, PyLong_FromLongLong(*number));
    return numbers;
}

PyObject *has_pieces_of(Datapath *self, PyObject *arguments) {
    u16 tag;
    PARSE("H", &tag);
    if (!self->waiting_links.used || !unsent_of(self, tag)->pieces)
        Py_RETURN_FALSE;
    unsent_of(self, tag)->is_awaited = true;
    Py_RETURN_TRUE;
}

PyObject *outbox_sizes(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    PyObject *sizes = PyList_New(0);
    FOR_EACH(DeploymentQueue, queue, link->outbox.queues)
        if (queue->first)
            add_to(&sizes, Py_BuildValue("Lkk", queue->deployment, queue->size_bytes, queue->packet_bytes));
    return sizes;
}

/* Frees the item. */
static void add_if_piece(PyObject **pieces, Item *item) {
    if (is_piece(item))
        add_to(pieces, Py_BuildValue("y#y#", item->body.bytes, (Py_ssize_t)item->body.length, item->origins.bytes,
                                     (Py_ssize_t)item->origins.length));
    free(item);
}

PyObject *shed_pieces(Datapath *self, PyObject *arguments) {
    double keep_bytes;
    PARSE_LINK("d", &keep_bytes);
    PyObject *pieces = PyList_New(0);
    for (Item *item; link->outbox.size_bytes > keep_bytes && (item = take_newest_piece(self, &link->outbox));)
        add_if_piece(&pieces, item);
    tidy_outbox(self, link);
    return pieces;
}

PyObject *take_pieces(Datapath *self, PyObject *arguments) {
    PARSE_LINK("");
    PyObject *pieces = PyList_New(0);
    while (link->outbox.count)
        add_if_piece(&pieces, take_oldest(self, &link->outbox));
    tidy_outbox(self, link);
    return pieces;
}
