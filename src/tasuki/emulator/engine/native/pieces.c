/* Work on batches that wait outside the loop. The twins are methods of PacketLoop. */
#include "marks.h"

enum { BUCKETS_OF_PLACES = 1 << 10 };

static bool next_origin(Frame *rest, Origin *origin) {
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

/* Returns the number of the piece that a place's next record joins. `bucket` has the newest piece of the places
 * that hash alike, from 1. */
static size_t open_piece(Buffer *pieces, u32 place, size_t fullest_bytes, size_t *bucket) {
    Piece *all = (Piece *)pieces->bytes;
    size_t number = *bucket;
    while (number && all[number - 1].place != place)
        number = all[number - 1].earlier;
    if (!number || all[number - 1].records.room > fullest_bytes) {
        append(pieces, &(Piece){.place = place, .earlier = *bucket}, sizeof(Piece));
        number = *bucket = pieces->used / sizeof(Piece);
    }
    return number - 1;
}

/* Makes a piece's bytes objects, at the sizes in its buffers' `room`, and points the buffers into them. */
static PyObject *empty_batch(Piece *piece) {
    PyObject *records = PyBytes_FromStringAndSize(NULL, piece->records.room);
    PyObject *origins = PyBytes_FromStringAndSize(NULL, piece->origins.room);
    if (records && origins) {
        piece->records.bytes = (u8 *)PyBytes_AS_STRING(records);
        piece->origins.bytes = (u8 *)PyBytes_AS_STRING(origins);
    }
    return Py_BuildValue("NN", records, origins);
}

static inline void fill(Buffer *self, const void *bytes, size_t length) {
    memcpy(self->bytes + self->used, bytes, length);
    self->used += length;
}

/* It measures first, so that each packet is copied once. A node that is behind passes all its packets through this. */
Division measure_pieces(Frame records, Frame origins, size_t most_bytes) {
    Division division = {0};
    size_t buckets[BUCKETS_OF_PLACES] = {0};
    Frame packet;
    Origin origin;
    for (u16 tag; next_record(&records, &tag, &packet) && next_origin(&origins, &origin);) {
        size_t size = RECORD_HEADER_BYTES + packet.length;
        u32 place = (u32)origin.tag << 16 | origin.group;
        size_t *bucket = &buckets[mix(0, place) % BUCKETS_OF_PLACES];
        size_t number = open_piece(&division.pieces, place, most_bytes - Py_MIN(size, most_bytes), bucket);
        ((Piece *)division.pieces.bytes)[number].records.room += size;
        ((Piece *)division.pieces.bytes)[number].origins.room += sizeof origin;
        append(&division.numbers, &number, sizeof number);
    }
    return division;
}

void fill_pieces(Division *division, Frame records, Frame origins) {
    Frame packet;
    Origin origin;
    u16 tag;
    FOR_EACH(size_t, number, division->numbers) {
        if (!next_record(&records, &tag, &packet) || !next_origin(&origins, &origin))
            break;
        Piece *piece = (Piece *)division->pieces.bytes + *number;
        fill(&piece->records, packet.bytes - RECORD_HEADER_BYTES, RECORD_HEADER_BYTES + packet.length);
        fill(&piece->origins, &origin, sizeof origin);
    }
}

void release_division(Division *division) {
    release(&division->pieces);
    release(&division->numbers);
}

PyObject *divide_batch(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, origins;
    Py_ssize_t most_bytes;
    if (!PyArg_ParseTuple(arguments, "y#y#n", &records.bytes, &records.length, &origins.bytes, &origins.length,
                          &most_bytes))
        return NULL;
    Division division = measure_pieces(records, origins, Py_MAX(most_bytes, 0));
    Piece *first = (Piece *)division.pieces.bytes;
    PyObject *divided = PyList_New(0);
    if (first && first->records.room == records.length && first->origins.room == origins.length)
        add_to(&divided, PyTuple_GetSlice(arguments, 0, 2)); /* It is one piece already. */
    else {
        FOR_EACH(Piece, piece, division.pieces)
            add_to(&divided, empty_batch(piece));
        if (divided)
            fill_pieces(&division, records, origins);
    }
    release_division(&division);
    return divided;
}

PyObject *readdress_batch(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, origins, packet;
    u16 tag, group, next_tag;
    Py_ssize_t most_bytes;
    if (!PyArg_ParseTuple(arguments, "y#y#HHHn", &records.bytes, &records.length, &origins.bytes, &origins.length,
                          &tag, &group, &next_tag, &most_bytes))
        return NULL;
    Piece fitting = {0};
    Origin origin;
    Frame unmeasured = records, their_origins = origins;
    for (u16 old_tag; next_record(&unmeasured, &old_tag, &packet) && next_origin(&their_origins, &origin);)
        if ((Py_ssize_t)packet.length <= most_bytes) {
            fitting.records.room += RECORD_HEADER_BYTES + packet.length;
            fitting.origins.room += sizeof origin;
        }
    PyObject *batch = empty_batch(&fitting);
    u8 *record = fitting.records.bytes;
    for (u16 old_tag; batch && next_record(&records, &old_tag, &packet) && next_origin(&origins, &origin);) {
        if ((Py_ssize_t)packet.length > most_bytes)
            continue;
        origin.tag = tag;
        origin.group = group;
        record = write_record(record, next_tag | (old_tag & EXCESS), packet);
        fill(&fitting.origins, &origin, sizeof origin);
    }
    return batch;
}

PyObject *shed_excess_of_batch(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, origins, packet;
    double room_bytes;
    if (!PyArg_ParseTuple(arguments, "y#y#d", &records.bytes, &records.length, &origins.bytes, &origins.length,
                          &room_bytes))
        return NULL;
    u16 tag;
    for (Frame rest = records; next_record(&rest, &tag, &packet);)
        room_bytes -= tag & EXCESS ? 0 : RECORD_HEADER_BYTES + packet.length;
    Buffer kept = {0}, words = {0};
    for (Origin origin; next_record(&records, &tag, &packet) && next_origin(&origins, &origin);) {
        if (tag & EXCESS && (room_bytes -= RECORD_HEADER_BYTES + packet.length) < 0)
            continue;
        append_record(&kept, tag, packet);
        append(&words, &origin, sizeof origin);
    }
    return batch_of(&kept, &words);
}

/* `record` also says which of two packets with equal marks came first. */
typedef struct {
    const u8 *record;
    Origin origin;
} Sortable;

static int compare_marks(const void *first, const void *second) {
    const Sortable *one = first, *other = second;
    Mark ours = one->origin.mark, theirs = other->origin.mark;
    if (ours.lane >> GROUP_SHIFT != theirs.lane >> GROUP_SHIFT)
        return ours.lane < theirs.lane ? -1 : 1;
    if (ours.number != theirs.number)
        return ours.number < theirs.number ? -1 : 1;
    return (one->record > other->record) - (one->record < other->record);
}

PyObject *sort_batch_by_marks(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, origins, packet;
    if (!PyArg_ParseTuple(arguments, "y#y#", &records.bytes, &records.length, &origins.bytes, &origins.length))
        return NULL;
    Buffer all = {0}, sorted = {0}, words = {0};
    u16 tag;
    for (Origin origin; next_record(&records, &tag, &packet) && next_origin(&origins, &origin);)
        append(&all, &(Sortable){packet.bytes - RECORD_HEADER_BYTES, origin}, sizeof(Sortable));
    if (all.used)
        qsort(all.bytes, all.used / sizeof(Sortable), sizeof(Sortable), compare_marks);
    FOR_EACH(Sortable, each, all) {
        append(&sorted, each->record, RECORD_HEADER_BYTES + (each->record[0] | each->record[1] << 8));
        append(&words, &each->origin, sizeof each->origin);
    }
    release(&all);
    return batch_of(&sorted, &words);
}
