/* Builds the bit vectors of layout.h.
 *
 * The first rows fill blocks in their order, which is best where early rows match most keys. Later rows come in ever
 * larger *tiers*. A tier is divided by one bit of the key after another, into the rows that want 0, those that want 1
 * and those that take either, until the parts fit a block. At each division a key can match in only two of the three.
 */
#include "building.h"
#include <stddef.h>

enum { ROWS_IN_ORDER = 4 * BLOCK_MEMBERS, TIER_GROWTH = 32, FEWEST_MEMBERS = BLOCK_MEMBERS / 4 };
enum { MOST_NIBBLES_TRIED = 128, SAMPLES = 64, FEWEST_SAMPLES_DIVIDED = 3 };
/* A filter costs about a thirtieth of what it costs to try a row that does not match. */
enum { MEMBERS_A_FILTER_MUST_SAVE = SAMPLES / 32 };

/* A row, or a block of rows, with the values that it allows at each of the builder's positions. */
typedef struct {
    u32 first_row, name;
    u16 allowed[MOST_NIBBLES_TRIED];
} Member;

/* `samples` has the nibble's value in some likely keys, and `passed` counts the members that allow those. */
typedef struct {
    u32 passed, position;
    u8 samples[SAMPLES];
    Line lines[16];
} Filter;

typedef struct {
    const Table *table;
    u64 random;
    u32 position_count, positions[MOST_NIBBLES_TRIED];
    Buffer blocks, block_members, leftover_rows;
    Member rows[BLOCK_MEMBERS];
    Filter filters[MOST_NIBBLES_TRIED];
} Builder;

static inline u32 draw_below(Builder *self, u32 limit) {
    return (draw(&self->random) >> 32) * limit >> 32;
}

/* Lists the nibbles that some row cares about, or of a huge key an even sample of them. There is at least one. */
static void list_positions(Builder *self) {
    const Table *table = self->table;
    Buffer all = {0};
    for (u32 word = 0; word < table->key_words; word++) {
        u64 cared_for = !word, at = word < table->masked_words ? word : table->key_words + word;
        for (u32 number = 0; number < table->row_count; number++)
            cared_for |= row_of(table, number)[at];
        for (u32 position = 64 * word; cared_for; cared_for >>= 4, position += 4)
            if (cared_for & 15)
                append(&all, &position, sizeof position);
    }
    for (size_t count = all.used / sizeof(u32), i = 0; i < count; i += 1 + count / MOST_NIBBLES_TRIED)
        self->positions[self->position_count++] = ((u32 *)all.bytes)[i];
    release(&all);
}

static void make_filter(Filter *filter, const Member *members, u32 count, u32 nibble) {
    for (u32 first = 0; first < count; first += 4) {
        u64 four = 0;
        for (u32 i = 0; i < 4 && first + i < count; i++)
            four |= (u64)members[first + i].allowed[nibble] << 16 * i;
        /* The product gathers one bit of each member at its top. */
        for (u32 value = 0; value < 16; value++)
            filter->lines[value][first / 64] |= (four >> value & 0x0001000100010001) * 0x1000200040008000 >> 60 << first % 64;
    }
}

static inline u32 count_bits(const Line line, const Line among) {
    u32 count = 0;
    for (int word = 0; word < LINE_WORDS; word++)
        count += __builtin_popcountll(line[word] & among[word]);
    return count;
}

/* Draws a key that one member allows. Where that member leaves a choice, the key follows another. */
WITH_WIDEST_VECTORS static void draw_sample(Builder *self, const Member *members, u32 count, u32 sample) {
    const Member *one = &members[draw_below(self, count)], *other = &members[draw_below(self, count)];
    for (u32 nibble = 0; nibble < self->position_count; nibble++) {
        Filter *filter = &self->filters[nibble];
        u32 values = (one->allowed[nibble] & other->allowed[nibble]) ?: one->allowed[nibble], start = draw_below(self, 16);
        u32 value = filter->samples[sample] = (start + __builtin_ctz((values | values << 16) >> start)) % 16;
        filter->passed += count_bits(filter->lines[value], filter->lines[value]);
    }
}

/* For a `Member`, a `Filter` or a row's number. */
static int by_first_field(const void *a, const void *b) {
    return (*(const u32 *)a > *(const u32 *)b) - (*(const u32 *)a < *(const u32 *)b);
}

/* Keeps the best filter, and those that rule out enough of the members which better ones have left. */
WITH_WIDEST_VECTORS static void append_block(Builder *self, Buffer *out, const Member *members, u32 count) {
    for (u32 nibble = 0; nibble < self->position_count; nibble++) {
        self->filters[nibble] = (Filter){.position = self->positions[nibble]};
        make_filter(&self->filters[nibble], members, count, nibble);
    }
    for (u32 sample = 0; sample < SAMPLES; sample++)
        draw_sample(self, members, count, sample);
    qsort(self->filters, self->position_count, sizeof(Filter), by_first_field);
    FilterBlock head = {.first_row = members->first_row};
    head.is_consecutive = members[count - 1].first_row == head.first_row + count - 1;
    for (u32 i = 0; i < count; i++)
        head.members[i] = members[i].name;
    size_t start = out->used;
    append_filled(out, 0, sizeof head);
    Line left[SAMPLES];
    memset(left, 0xFF, sizeof left);
    for (Filter *filter = self->filters; filter < self->filters + self->position_count; filter++) {
        u32 saved = 0;
        for (u32 i = 0; i < SAMPLES; i++)
            saved += count_bits(left[i], left[i]) - count_bits(filter->lines[filter->samples[i]], left[i]);
        if (head.filter_count == MOST_FILTERS || (head.filter_count && saved < MEMBERS_A_FILTER_MUST_SAVE))
            continue;
        for (u32 i = 0; i < SAMPLES; i++)
            for (int word = 0; word < LINE_WORDS; word++)
                left[i][word] &= filter->lines[filter->samples[i]][word];
        head.positions[head.filter_count++] = filter->position;
        append(out, filter->lines, sizeof filter->lines);
    }
    memcpy(out->bytes + start, &head, sizeof head);
}

/* Fills blocks with these rows as they come. Here and below, `numbers` ascend. */
static void fill_blocks(Builder *self, const u32 *numbers, u32 count) {
    for (u32 taken; count; numbers += taken, count -= taken) {
        Member block = {.first_row = numbers[0], .name = self->blocks.used / LINE_BYTES};
        taken = Py_MIN(count, BLOCK_MEMBERS);
        for (u32 i = 0; i < taken; i++) {
            Member *row = &self->rows[i];
            row->first_row = row->name = numbers[i];
            for (u32 nibble = 0; nibble < self->position_count; nibble++) {
                row->allowed[nibble] = allowed_values(self->table, row_of(self->table, numbers[i]), self->positions[nibble]);
                block.allowed[nibble] |= row->allowed[nibble];
            }
        }
        append(&self->block_members, &block, sizeof block);
        append_block(self, &self->blocks, self->rows, taken);
    }
}

enum { WANTS_0, WANTS_1, TAKES_EITHER };

static inline u32 want_of(const Table *table, u32 number, u32 position) {
    const u64 *row = row_of(table, number);
    u64 word = position / 64, first = row[word] >> position % 64, second = row[table->key_words + word] >> position % 64;
    bool cares = word < table->masked_words ? first & 1 : first == second && bounds_word(table, row, word);
    return cares ? second & 1 : TAKES_EITHER;
}

/* Finds the bit for which most of some sampled rows are ruled out, whichever value it has. False if few are. */
static bool choose_bit(Builder *self, const u32 *numbers, u32 count, u32 *chosen) {
    u32 sampled[SAMPLES], most = 0;
    for (u32 i = 0; i < SAMPLES; i++)
        sampled[i] = numbers[draw_below(self, count)];
    for (u32 bit = 4 * self->position_count; bit--;) {
        u32 position = self->positions[bit / 4] + bit % 4, wants[3] = {0};
        for (u32 i = 0; i < SAMPLES; i++)
            wants[want_of(self->table, sampled[i], position)]++;
        /* Fewer rows ignore a higher bit of a prefix or a range, so a lower bit must be clearly better. */
        if (Py_MIN(wants[WANTS_0], wants[WANTS_1]) > most + most / 4)
            most = Py_MIN(wants[WANTS_0], wants[WANTS_1]), *chosen = position;
    }
    return most >= FEWEST_SAMPLES_DIVIDED;
}

/* A part that is too small for a block of its own joins `leftover_rows`. */
static void divide(Builder *self, const u32 *numbers, u32 count) {
    u32 position = 0;
    if (count <= BLOCK_MEMBERS || !choose_bit(self, numbers, count, &position)) {
        fill_blocks(self, numbers, count);
        return;
    }
    Buffer parts[3] = {0};
    for (u32 i = 0; i < count; i++)
        append(&parts[want_of(self->table, numbers[i], position)], &numbers[i], sizeof(u32));
    for (Buffer *part = parts; part < parts + 3; release(part++))
        if (part->used / sizeof(u32) < FEWEST_MEMBERS)
            append(&self->leftover_rows, part->bytes, part->used);
        else
            divide(self, (const u32 *)part->bytes, part->used / sizeof(u32));
}

static void add_tier(Builder *self, u32 start, u32 stop) {
    Buffer rows = {0};
    for (u32 number = start; number < stop; number++)
        append(&rows, &number, sizeof number);
    for (bool divides = start; rows.used; rows = self->leftover_rows) {
        self->leftover_rows = (Buffer){0};
        (divides ? divide : fill_blocks)(self, (const u32 *)rows.bytes, rows.used / sizeof(u32));
        divides = self->leftover_rows.used < rows.used / 2;
        release(&rows);
        if (self->leftover_rows.used)
            qsort(self->leftover_rows.bytes, self->leftover_rows.used / sizeof(u32), sizeof(u32), by_first_field);
    }
}

void build_blocks(Table *table, Buffer *index, u64 seed) {
    Builder *self = memset(resized(NULL, sizeof *self), 0, offsetof(Builder, rows));
    self->table = table, self->random = seed;
    list_positions(self);
    for (u64 start = 0, stop = ROWS_IN_ORDER; start < table->row_count; start = stop, stop *= TIER_GROWTH)
        add_tier(self, start, Py_MIN(stop, table->row_count));
    Member *blocks = (Member *)self->block_members.bytes;
    u32 count = self->block_members.used / sizeof(Member);
    table->kind = BLOCKS, table->parts = count, index->used = 0;
    if (table->row_count > ROWS_IN_ORDER) {
        table->kind = SUMMARIES, table->parts = 0;
        qsort(blocks, count, sizeof(Member), by_first_field);
        for (u32 done = 0; done < count; done += BLOCK_MEMBERS, table->parts++)
            append_block(self, index, blocks + done, Py_MIN(count - done, BLOCK_MEMBERS));
    }
    append(index, self->blocks.bytes, self->blocks.used);
    release(&self->blocks);
    release(&self->block_members);
    free(self);
}
