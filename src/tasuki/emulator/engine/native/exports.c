/* Register writes that go ahead of their packets. The twin of tasuki.emulator.datapath.exports. */
#include "datapath.h"

/* As in `Cells` of ../memory.py, and in tasuki.emulator.datapath.frames. */
enum { WRITES_WORD, CHANGED_WORD, HEAD_WORDS };
enum { DIRTY = 1, SENT_EARLY = 3, INDEX_BYTES = 4, LAST_NUMBER = 0xFFFF };

static const double SCANNED_CELLS_PER_S = 1e9, SCANNING_BURST_S = 0.05;

static u8 *cell_marks(Export *export) {
    return (u8 *)export->marks.buf + HEAD_WORDS * sizeof(u64);
}

/* Takes over `wanted`'s buffers. Returns false if they cannot be a register's. */
bool add_export(Datapath *self, Export wanted, Frame subject) {
    if ((size_t)wanted.marks.len < HEAD_WORDS * sizeof(u64)) {
        PyBuffer_Release(&wanted.values);
        PyBuffer_Release(&wanted.marks);
        return false;
    }
    wanted.stride = Py_MAX((wanted.value_bytes + 7) / 8, 1) * 8;
    wanted.size = Py_MIN(wanted.marks.len - HEAD_WORDS * sizeof(u64), wanted.values.len / wanted.stride);
    double depth = SCANNED_CELLS_PER_S * SCANNING_BURST_S;
    wanted.scanning = (Bucket){SCANNED_CELLS_PER_S, depth, depth, self->now};
    append(&wanted.subject, subject.bytes, subject.length);
    append(&self->exports, &wanted, sizeof wanted);
    return true;
}

/* Needs the GIL. The last export takes its place. */
void remove_export(Datapath *self, Export *export) {
    PyBuffer_Release(&export->values);
    PyBuffer_Release(&export->marks);
    release(&export->subject);
    self->exports.used -= sizeof *export;
    memmove(export, self->exports.bytes + self->exports.used, sizeof *export);
}

static void collect(Export *export, Buffer *records) {
    u8 *marks = cell_marks(export), *end = marks + export->size;
    for (u8 *found = marks; (found = memchr(found, DIRTY, end - found)); *found++ = SENT_EARLY) {
        u32 index = htole32(found - marks);
        append(records, &index, INDEX_BYTES);
        append(records, (u8 *)export->values.buf + (found - marks) * export->stride, export->value_bytes);
    }
}

static void send_export(Datapath *self, Export *export) {
    const u64 *head = export->marks.buf;
    if (!head[CHANGED_WORD] || head[WRITES_WORD] == export->writes || export->number == LAST_NUMBER)
        return;
    Link *link = find_link(self, export->link);
    refill(&export->scanning, self->now, export->scanning.depth);
    if (!is_clear(link) || export->scanning.level < 0)
        return;
    export->scanning.level -= export->size;
    export->writes = head[WRITES_WORD];
    u16 start[] = {htole16(export->tag), htole16(++export->number)};
    Buffer body = {0};
    append(&body, start, sizeof start);
    append(&body, export->subject.bytes, export->subject.used);
    size_t empty_bytes = body.used;
    collect(export, &body);
    if (body.used > empty_bytes && !write_early(self, link, contents(body)))
        export->number = LAST_NUMBER; /* Later writes would be no use without these. */
    release(&body);
}

void send_early_writes(Datapath *self) {
    FOR_EACH(Export, export, self->exports)
        send_export(self, export);
}
