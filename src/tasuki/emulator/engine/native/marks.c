/* The twin of MarkTable in tasuki.forwarding.marks, and of tasuki.forwarding.flow_order. */
#include "marks.h"

#include <sys/random.h>

static inline u64 key_of(u64 word) {
    return (word & LOW_BITS) << GENERATION_SHIFT | (word & ((1 << GENERATION_SHIFT) - 1) & ~LOW_BITS);
}

/* Returns how many of a table's marks have a lower key. */
static inline size_t count_below(Buffer *table, u64 key) {
    size_t low = 0, high = table->used / sizeof(Mark);
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (key_of(((Mark *)table->bytes)[middle].lane) < key)
            low = middle + 1;
        else
            high = middle;
    }
    return low;
}

/* Puts one mark in the place of those from `start` up to `end`. */
static void splice(Buffer *table, size_t start, size_t end, Mark mark) {
    reserve(table, sizeof mark);
    Mark *marks = (Mark *)table->bytes;
    size_t rest_bytes = table->used - end * sizeof mark;
    memmove(marks + start + 1, marks + end, rest_bytes);
    marks[start] = mark;
    table->used = (start + 1) * sizeof mark + rest_bytes;
}

typedef enum { LATE, SAME, HIGHER } Standing;

/* Compares a mark with the highest of its lane. It takes that one's place if it is higher, and the table `notes` it. */
static inline Standing compare(Buffer *table, Mark mark, u64 earlier_passes, bool notes) {
    mark.lane = (mark.lane & ~(u64)LOW_BITS) | (earlier_passes & LOW_BITS);
    Mark *marks = (Mark *)table->bytes;
    u64 key = key_of(mark.lane), generation = mark.lane >> GENERATION_SHIFT;
    size_t place = count_below(table, key);
    if (place < table->used / sizeof mark && marks[place].lane == mark.lane) {
        if (mark.number <= marks[place].number)
            return mark.number < marks[place].number ? LATE : SAME;
        if (notes)
            marks[place].number = mark.number;
        return HIGHER;
    }
    u64 port = key >> PORT_SHIFT;
    size_t start = count_below(table, port << PORT_SHIFT), end = count_below(table, (port + 1) << PORT_SHIFT);
    u64 newest = start < end ? marks[start].lane >> GENERATION_SHIFT : 0;
    if (!generation || generation < newest)
        return LATE;
    if (notes && generation > newest)
        splice(table, start, end, mark);
    else if (notes)
        splice(table, place, place, mark);
    return HIGHER;
}

/* Says whether any mark was higher. */
static bool merge(Buffer *table, Frame snapshot) {
    bool has_risen = false;
    for (Mark mark; snapshot.length >= sizeof mark; snapshot = from(snapshot, sizeof mark)) {
        memcpy(&mark, snapshot.bytes, sizeof mark);
        has_risen |= compare(table, mark, mark.lane, true) == HIGHER;
    }
    return has_risen;
}

bool admit_mark(MarkTable *table, Mark mark, u64 earlier_passes) {
    if (compare(&table->highest, mark, earlier_passes, true) == LATE)
        return false;
    if (!earlier_passes)
        table->covered_by = NULL;
    return true;
}

void merge_marks(MarkTable *table, Frame snapshot) {
    if (merge(&table->highest, snapshot))
        table->covered_by = NULL;
}

/* Flows */

enum { REMEMBERED_FLOWS = 1 << 14, SLOT_BITS = 15, SLOTS = 1 << SLOT_BITS };

/* A slot is free while its lane is 0. */
typedef struct {
    u64 flow;
    Mark last;
} FlowSlot;

/* `multiplier` is random, so that no sender can aim many flows at one slot. */
struct RecentFlows {
    Buffer floor, above_older;
    FlowSlot *newer, *older;
    u64 newer_count, multiplier;
};

/* Pages that no flow touches cost nothing. */
static void *zeroed(size_t count, size_t size) {
    void *memory = calloc(count, size);
    if (!memory)
        abort();
    return memory;
}

static RecentFlows *new_flows(void) {
    RecentFlows *self = zeroed(1, sizeof *self);
    self->newer = zeroed(SLOTS, sizeof(FlowSlot));
    self->older = zeroed(SLOTS, sizeof(FlowSlot));
    if (getentropy(&self->multiplier, sizeof self->multiplier))
        abort();
    self->multiplier |= 1;
    return self;
}

static inline FlowSlot *slot_of(RecentFlows *self, FlowSlot *slots, u64 flow) {
    u64 mixed = flow * self->multiplier;
    size_t at = (mixed ^ mixed >> 32) * self->multiplier >> (64 - SLOT_BITS);
    while (slots[at].last.lane && slots[at].flow != flow)
        at = (at + 1) % SLOTS;
    return slots + at;
}

static bool has_passed(RecentFlows *self, u64 flow, Mark mark) {
    Mark last = slot_of(self, self->newer, flow)->last;
    if (!last.lane)
        last = slot_of(self, self->older, flow)->last;
    u64 ours = mark.lane >> GROUP_SHIFT, theirs = last.lane >> GROUP_SHIFT;
    return compare(&self->floor, mark, 0, false) == LATE || (ours == theirs ? mark.number < last.number : ours < theirs);
}

static void note_flow(RecentFlows *self, u64 flow, Mark mark, Buffer highest) {
    FlowSlot *slot = slot_of(self, self->newer, flow);
    self->newer_count += !slot->last.lane;
    *slot = (FlowSlot){flow, mark};
    if (self->newer_count < REMEMBERED_FLOWS)
        return;
    merge(&self->floor, contents(self->above_older));
    self->newer_count = self->above_older.used = 0;
    append(&self->above_older, highest.bytes, highest.used);
    FlowSlot *emptied = memset(self->older, 0, SLOTS * sizeof(FlowSlot));
    self->older = self->newer;
    self->newer = emptied;
}

bool admit_by_flow(MarkTable *tables, const i64 *numbers, size_t count, Mark mark, u32 flow_hash) {
    MarkTable *first = tables + numbers[0];
    if (!first->flows)
        first->flows = new_flows();
    bool is_late = false;
    for (size_t i = 0; i < count; i++) {
        MarkTable *table = tables + numbers[i];
        if (table->covered_by != first->flows) {
            table->covered_by = first->flows;
            merge(&first->flows->floor, contents(table->highest));
        }
        is_late |= compare(&table->highest, mark, 0, true) == LATE;
    }
    u64 port = (mark.lane & ((1 << GENERATION_SHIFT) - 1)) >> PORT_SHIFT, flow = port << 32 | flow_hash;
    if (is_late && has_passed(first->flows, flow, mark))
        return false;
    note_flow(first->flows, flow, mark, first->highest);
    return true;
}

void forget_marks(Buffer tables, MarkTable *table) {
    RecentFlows *flows = table->flows;
    release(&table->highest);
    *table = (MarkTable){0};
    if (!flows)
        return;
    FOR_EACH(MarkTable, other, tables)
        if (other->covered_by == flows)
            other->covered_by = NULL;
    release(&flows->floor);
    release(&flows->above_older);
    free(flows->newer);
    free(flows->older);
    free(flows);
}
