/* The twin of MarkTable in tasuki.forwarding.marks. */
#include "marks.h"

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

bool admit_mark(Buffer *table, Mark mark, u64 earlier_passes) {
    mark.lane = (mark.lane & ~(u64)LOW_BITS) | (earlier_passes & LOW_BITS);
    Mark *marks = (Mark *)table->bytes;
    u64 key = key_of(mark.lane), generation = mark.lane >> GENERATION_SHIFT;
    size_t place = count_below(table, key);
    if (place < table->used / sizeof mark && marks[place].lane == mark.lane) {
        if (mark.number < marks[place].number)
            return false;
        marks[place].number = mark.number;
        return true;
    }
    u64 port = key >> PORT_SHIFT;
    size_t start = count_below(table, port << PORT_SHIFT), end = count_below(table, (port + 1) << PORT_SHIFT);
    u64 newest = start < end ? marks[start].lane >> GENERATION_SHIFT : 0;
    if (!generation || generation < newest)
        return false;
    if (generation > newest)
        splice(table, start, end, mark);
    else
        splice(table, place, place, mark);
    return true;
}

void merge_marks(Buffer *table, Frame snapshot) {
    for (Mark mark; snapshot.length >= sizeof mark; snapshot = from(snapshot, sizeof mark)) {
        memcpy(&mark, snapshot.bytes, sizeof mark);
        admit_mark(table, mark, mark.lane);
    }
}
