/* How a packet leaves the loop: by an exit of its rule, into that exit's outlet. */
#pragma once
#include "markers.h"

enum { NO_OUTLET = -1 };

/* Finds an exit's outlet, or adds it. */
Outlet *open_outlet(Loop *, Exit *);

static inline bool is_among(Buffer numbers, i64 wanted) {
    FOR_EACH(i64, number, numbers)
        if (*number == wanted)
            return true;
    return false;
}

static inline Exit *find_exit(Rule *rule, i64 group) {
    for (size_t i = 0; i < rule->exit_count; i++)
        if (rule->exits[i].group == group)
            return &rule->exits[i];
    return NULL;
}

/* An origin stays in registers until it is stored, field by field. Passed or copied whole through the stack, it
 * doubled the time of a hop. */
static inline Py_ALWAYS_INLINE void store_origin(Origin *kept, Origin origin) {
    kept->group = origin.group, kept->tag = origin.tag, kept->revision = origin.revision;
    kept->mark.lane = origin.mark.lane, kept->mark.number = origin.mark.number;
}

static inline Py_ALWAYS_INLINE void add_packet(Outlet *outlet, u32 tag, Frame packet, Origin origin) {
    store_origin((Origin *)reserve(&outlet->origins, sizeof origin), origin);
    outlet->origins.used += sizeof origin;
    if (tag & EXCESS)
        outlet->excess_bytes += RECORD_HEADER_BYTES + packet.length;
    append_record(&outlet->records, tag, packet);
}

static inline Outlet *outlet_of(Loop *self, Exit *exit) {
    size_t place = exit->place;
    bool is_open = place < self->outlet_count && self->outlets[place].number == exit->outlet;
    return is_open ? &self->outlets[place] : open_outlet(self, exit);
}

static inline Py_ALWAYS_INLINE void put_out(Loop *self, Rule *rule, Exit *exit, Frame packet, Label label) {
    Origin origin = {exit->group, rule->tag, label.revision, label.mark};
    add_packet(outlet_of(self, exit), exit->tag | label.excess, packet, origin);
}

static inline Py_ALWAYS_INLINE void leave(Loop *self, Rule *rule, Exit *exit, Frame packet, Label label) {
    if (!exit || exit->outlet == NO_OUTLET)
        count(self, rule, NO_PATH);
    else if ((i64)packet.length > Py_MIN(exit->most_bytes, LARGEST_PACKET_BYTES))
        count(self, rule, TOO_BIG);
    else {
        exit->departures++;
        put_out(self, rule, exit, packet, label);
    }
}
