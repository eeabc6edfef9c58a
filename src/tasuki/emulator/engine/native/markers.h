/* Both ends of a link count each tag's revision and mark, and a marker corrects the count. This file reads markers. */
#pragma once
#include "loop.h"

/* All that goes with a packet but its frame. `excess` is EXCESS or 0. */
typedef struct {
    u32 excess, revision;
    Mark mark;
} Label;

typedef struct __attribute__((packed)) {
    u16 tag;
    u32 revision;
} RevisionMarker;

typedef struct __attribute__((packed)) {
    u16 tag;
    u64 lane, number;
} MarkMarker;

Markers *markers_of(Loop *, i64 link);
void forget_markers(Markers *);

/* Pages that no tag touches cost nothing. */
static inline Expected *expected_of(Expected **by_tag, u16 tag) {
    if (!*by_tag && !(*by_tag = calloc(EXCESS, sizeof **by_tag)))
        abort();
    return *by_tag + (tag & ~EXCESS);
}

static inline bool is_marker(u32 tag, Frame body) {
    return tag == MARKER && (body.length == sizeof(RevisionMarker) || body.length == sizeof(MarkMarker));
}

static inline void read_marker(Markers *markers, Frame body) {
    if (body.length == sizeof(RevisionMarker)) {
        const RevisionMarker *marker = (const RevisionMarker *)body.bytes;
        expected_of(&markers->received, le16toh(marker->tag))->revision = le32toh(marker->revision);
    } else {
        const MarkMarker *marker = (const MarkMarker *)body.bytes;
        Mark mark = {le64toh(marker->lane), le64toh(marker->number)};
        expected_of(&markers->received, le16toh(marker->tag))->mark = mark;
    }
}

/* Returns the label of the next packet that arrives with a tag. */
static inline Label next_label(Markers *markers, u32 tag) {
    if (!markers->received)
        return (Label){.excess = tag & EXCESS};
    Expected *expected = expected_of(&markers->received, tag);
    return (Label){tag & EXCESS, expected->revision, expected->mark};
}

static inline void count_arrivals(Markers *markers, u32 tag, size_t packets) {
    if (markers->received) {
        Mark *mark = &expected_of(&markers->received, tag)->mark;
        mark->number += packets * step_of(mark->lane);
    }
}
