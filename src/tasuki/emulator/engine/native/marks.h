/* The twin of tasuki.forwarding.marks and .flow_order, which say why it is right. Nothing here needs the GIL. */
#pragma once
#include "records.h"

enum { GENERATION_SHIFT = 30, PORT_SHIFT = 20, GROUP_SHIFT = 5, LOW_BITS = 31 };

static inline u64 step_of(u64 lane) {
    return (u64)1 << (lane & LOW_BITS) >> 1;
}

static inline Mark following(Mark mark) {
    return (Mark){mark.lane, mark.number + step_of(mark.lane)};
}

static inline bool is_same_mark(Mark one, Mark other) {
    return one.lane == other.lane && one.number == other.number;
}

typedef struct {
    Mark input;
    u64 next_number, copy_bits;
} Renumbering;

static inline void take_mark(Renumbering *self, Mark mark) {
    if (!is_same_mark(mark, following(self->input)) || !step_of(mark.lane))
        self->next_number = mark.number;
    self->input = mark;
}

static inline Mark give_mark(Renumbering *self) {
    u64 lane = self->input.lane, end = following(self->input).number;
    Mark output = {lane - Py_MIN(self->copy_bits, lane & LOW_BITS), self->next_number};
    u64 step = step_of(output.lane);
    if (!step)
        return (Mark){output.lane, self->input.number};
    if (output.number + step * (self->copy_bits ? 2 : 1) > end) {
        self->next_number = end;
        return (Mark){lane & ~(u64)LOW_BITS, end - step};
    }
    self->next_number += step;
    return output;
}

typedef struct RecentFlows RecentFlows;

/* One register's. `highest` is its own snapshot: an array of marks, sorted by pass, port and group, with the pass in
 * the low bits. It owns `flows`, and `covered_by` covers all its packets. Either may be NULL. */
typedef struct {
    Buffer highest;
    RecentFlows *flows, *covered_by;
} MarkTable;

bool admit_mark(MarkTable *, Mark, u64 earlier_passes);
/* `numbers` are those of a segment's tables. There is at least one. */
bool admit_by_flow(MarkTable *tables, const i64 *numbers, size_t count, Mark, u32 flow_hash);
void merge_marks(MarkTable *, Frame snapshot);
/* `tables` has all the node's, which may be covered by this one's flows. */
void forget_marks(Buffer tables, MarkTable *);
