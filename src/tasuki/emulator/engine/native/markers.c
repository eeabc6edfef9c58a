/* Writes the markers that markers.h reads. */
#include "markers.h"

enum { MOST_LINKS = 1 << 16 };

Markers *markers_of(Loop *self, i64 link) {
    while (self->markers.used <= (u64)link % MOST_LINKS * sizeof(Markers))
        append(&self->markers, &(Markers){0}, sizeof(Markers));
    return (Markers *)self->markers.bytes + (u64)link % MOST_LINKS;
}

static void write_markers(Buffer *out, u16 tag, Expected expected, Origin origin) {
    RevisionMarker revision = {htole16(tag), htole32(origin.revision)};
    MarkMarker mark = {htole16(tag), htole64(origin.mark.lane), htole64(origin.mark.number)};
    if (origin.revision != expected.revision)
        append_record(out, MARKER, (Frame){(u8 *)&revision, sizeof revision});
    if (!is_same_mark(origin.mark, expected.mark))
        append_record(out, MARKER, (Frame){(u8 *)&mark, sizeof mark});
}

Frame loop_with_markers(Loop *self, i64 link, Frame records, Frame origins) {
    Markers *markers = markers_of(self, link);
    const Origin *origin = (const Origin *)origins.bytes, *end = origin + origins.length / sizeof(Origin);
    u64 any = markers->sent != NULL;
    for (const Origin *each = origin; each < end && !any; each++)
        any = each->revision | each->mark.lane | each->mark.number;
    if (!any)
        return records;
    Frame uncopied = records, packet;
    Reader reader = reader_of(records);
    self->marked.used = 0;
    for (u32 tag; origin < end && peek(&reader, &tag, &packet); pass(&reader, packet), origin++) {
        Expected *expected = expected_of(&markers->sent, tag);
        if (origin->revision != expected->revision || !is_same_mark(origin->mark, expected->mark)) {
            size_t before = packet.bytes - RECORD_HEADER_BYTES - uncopied.bytes;
            append(&self->marked, uncopied.bytes, before);
            write_markers(&self->marked, tag & ~EXCESS, *expected, *origin);
            uncopied = from(uncopied, before);
        }
        *expected = (Expected){origin->revision, following(origin->mark)};
    }
    if (!self->marked.used)
        return records;
    append(&self->marked, uncopied.bytes, uncopied.length);
    return contents(self->marked);
}

void forget_markers(Markers *markers) {
    free(markers->sent);
    free(markers->received);
    *markers = (Markers){0};
}
