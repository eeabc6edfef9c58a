/* Work on batches that wait outside the loop. The twins are `divide` and `readdress` of PacketLoop. */
#include "records.h"

enum { PIECE_BYTES = 16 << 10, REMEMBERED_PLACES = 1 << 10 };

/* `place` is the low half of its packets' origins: their tag and group. */
typedef struct {
    u32 place;
    Buffer records, origins;
} Piece;

static bool next_origin(Frame *rest, u64 *origin) {
    if (rest->length < sizeof *origin)
        return false;
    memcpy(origin, rest->bytes, sizeof *origin);
    *rest = from(*rest, sizeof *origin);
    return true;
}

static PyObject *batch_of(Buffer *records, Buffer *origins) {
    PyObject *first = bytes_of(records), *second = bytes_of(origins);
    return Py_BuildValue("NN", first, second);
}

/* Returns the piece that a place's next packet joins. `hint` is where its newest may be, counted from 1. */
static Piece *open_piece(Buffer *pieces, u32 place, size_t *hint) {
    Piece *all = (Piece *)pieces->bytes;
    size_t count = pieces->used / sizeof(Piece), number = *hint;
    if (number && all[number - 1].place != place)
        for (number = count; number && all[number - 1].place != place;)
            number--;
    if (!number || all[number - 1].records.used >= PIECE_BYTES) {
        append(pieces, &(Piece){.place = place}, sizeof(Piece));
        number = count + 1;
    }
    *hint = number;
    return (Piece *)pieces->bytes + number - 1;
}

PyObject *divide_batch(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, origins, packet;
    if (!PyArg_ParseTuple(arguments, "y#y#", &records.bytes, &records.length, &origins.bytes, &origins.length))
        return NULL;
    Buffer pieces = {0};
    size_t hints[REMEMBERED_PLACES] = {0};
    u64 origin;
    for (u16 tag; next_record(&records, &tag, &packet) && next_origin(&origins, &origin);) {
        Piece *piece = open_piece(&pieces, origin, &hints[mix(0, (u32)origin) % REMEMBERED_PLACES]);
        append_record(&piece->records, tag, packet);
        append(&piece->origins, &origin, sizeof origin);
    }
    PyObject *divided = PyList_New(0);
    FOR_EACH(Piece, piece, pieces)
        add_to(&divided, batch_of(&piece->records, &piece->origins));
    release(&pieces);
    return divided;
}

PyObject *readdress_batch(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, origins, packet;
    u16 tag, group, next_tag;
    Py_ssize_t most_bytes;
    if (!PyArg_ParseTuple(arguments, "y#y#HHHn", &records.bytes, &records.length, &origins.bytes, &origins.length,
                          &tag, &group, &next_tag, &most_bytes))
        return NULL;
    Buffer fitting = {0}, words = {0};
    u64 origin;
    for (u16 old_tag; next_record(&records, &old_tag, &packet) && next_origin(&origins, &origin);) {
        if ((Py_ssize_t)packet.length > most_bytes)
            continue;
        origin = origin >> 32 << 32 | (u32)tag << 16 | group;
        append_record(&fitting, next_tag | (old_tag & EXCESS), packet);
        append(&words, &origin, sizeof origin);
    }
    return batch_of(&fitting, &words);
}
