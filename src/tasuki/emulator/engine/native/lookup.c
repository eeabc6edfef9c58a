/* Table lookups. ../tables.py lays a bank out, and chooses each table's index.
 *
 * The earliest row that matches wins. An index only proposes rows, and `matches` decides.
 */
#include "machine.h"

#define WORD(address) (table->bank.words[(address) & table->bank.wrap])

enum { HEAD_COLUMNS, HEAD_DATA_WORDS, HEAD_ROWS, HEAD_GROUPS, HEAD_FILTERS, HEAD_WORDS };
enum { GROUP_FIRST_ROW, GROUP_SEED, GROUP_BUCKETS, GROUP_BUCKET_WRAP, GROUP_WORDS };
enum { FILTER_SLOT, FILTER_SHIFT, FILTER_VECTORS, FILTER_WORDS };
enum { MAX_FILTERS = 32, BLOCK_WORDS = 8, BLOCK_ROWS = 64 * BLOCK_WORDS };

typedef struct {
    Bank bank;
    Slot *slots;
    u64 lane, columns, rows, stride;
    u64 key_at, rows_at, index_at;
} Table;

static inline u64 key_word(const Table *table, u64 column) {
    return table->slots[(u16)WORD(table->key_at + column)][table->lane];
}

/* A row holds (mask, low, span) for each column. A span of 0 makes it a masked equality. */
static inline bool matches(const Table *table, u64 row) {
    u64 at = table->rows_at + row * table->stride;
    bool outside = false;
    for (u64 column = 0; column < table->columns; column++, at += 3)
        outside |= (key_word(table, column) & WORD(at)) - WORD(at + 1) > WORD(at + 2);
    return !outside;
}

/* `matches` for all lanes at once, from the last row to the first, with no branch on any key. */
static inline void scan(const Table *table, Slot rows) {
    EVERY_LANE rows[lane] = table->rows;
    for (u64 row = table->rows; row--;) {
        Slot found;
        EVERY_LANE found[lane] = row;
        u64 at = table->rows_at + row * table->stride;
        for (u64 column = 0; column < table->columns; column++, at += 3) {
            const u64 *key = table->slots[(u16)WORD(table->key_at + column)];
            u64 mask = WORD(at), low = WORD(at + 1), span = WORD(at + 2);
            EVERY_LANE found[lane] = (key[lane] & mask) - low > span ? rows[lane] : found[lane];
        }
        EVERY_LANE rows[lane] = found[lane];
    }
}

/* Rows that share their masks form a hashed group. A bucket holds half of the hash, and row + 1. */
static inline u64 probe_group(const Table *table, u64 group) {
    u64 hash = WORD(group + GROUP_SEED);
    for (u64 column = 0; column < table->columns; column++)
        hash = mix(hash, key_word(table, column) & WORD(group + GROUP_WORDS + column));
    u64 buckets = table->index_at + WORD(group + GROUP_BUCKETS);
    u64 wrap = (u32)WORD(group + GROUP_BUCKET_WRAP);
    for (u64 step = 0; step <= wrap; step++) {
        u64 bucket = WORD(buckets + ((hash + step) & wrap));
        if (bucket == 0)
            break;
        if (bucket >> 32 == hash >> 32 && matches(table, (u32)bucket - 1))
            return (u32)bucket - 1;
    }
    return table->rows;
}

/* Groups are in the order of their first rows, so a hit rules out those that start after it. */
static inline u64 probe_groups(const Table *table, u16 groups) {
    u64 best = table->rows, group = table->index_at;
    for (; groups && WORD(group + GROUP_FIRST_ROW) < best; groups--) {
        u64 row = probe_group(table, group);
        best = row < best ? row : best;
        group += GROUP_WORDS + table->columns;
    }
    return best;
}

/* A filter has, for each value of one nibble of the key, a bit vector of the rows that allow it. */
static inline u64 intersect_filters(const Table *table, u64 filters) {
    u64 blocks = (table->rows + BLOCK_ROWS - 1) / BLOCK_ROWS, vectors[MAX_FILTERS];
    filters = filters < MAX_FILTERS ? filters : MAX_FILTERS;
    for (u64 i = 0, at = table->index_at; i < filters; i++, at += FILTER_WORDS) {
        u64 nibble = table->slots[(u16)WORD(at + FILTER_SLOT)][table->lane] >> (WORD(at + FILTER_SHIFT) & 63) & 15;
        vectors[i] = table->index_at + WORD(at + FILTER_VECTORS) + nibble * blocks * BLOCK_WORDS;
    }
    for (u64 block = 0; block < blocks; block++) {
        u64 allowed[BLOCK_WORDS], any = 1;
        memset(allowed, 0xFF, sizeof allowed);
        for (u64 i = 0; i < filters && any; i++) {
            any = 0;
            for (u64 word = 0; word < BLOCK_WORDS; word++)
                any |= allowed[word] &= WORD(vectors[i] + block * BLOCK_WORDS + word);
        }
        for (u64 word = 0; word < BLOCK_WORDS && any; word++)
            for (u64 rest = allowed[word]; rest; rest &= rest - 1) {
                u64 row = block * BLOCK_ROWS + word * 64 + __builtin_ctzll(rest);
                if (matches(table, row))
                    return row;
            }
    }
    return table->rows;
}

WITH_WIDEST_VECTORS void lookup(Bank bank, u64 number, Slot *slots, u16 target, u32 lanes) {
    Table opened = {.bank = bank, .slots = slots}, *table = &opened;
    u64 head = WORD(number);
    u16 data_words = WORD(head + HEAD_DATA_WORDS), groups = WORD(head + HEAD_GROUPS);
    u16 filters = WORD(head + HEAD_FILTERS);
    table->columns = (u16)WORD(head + HEAD_COLUMNS);
    table->rows = (u32)WORD(head + HEAD_ROWS);
    table->stride = 3 * table->columns + data_words;
    table->key_at = head + HEAD_WORDS;
    table->rows_at = table->key_at + table->columns;
    /* The row after the last stands for a miss. */
    table->index_at = table->rows_at + (table->rows + 1) * table->stride;

    Slot rows;
    if (groups || filters)
        LANES_IN(lanes) {
            table->lane = lane;
            rows[lane] = groups ? probe_groups(table, groups) : intersect_filters(table, filters);
        }
    else
        scan(table, rows);
    for (u64 i = 0, data = table->rows_at + 3 * table->columns; i < data_words; i++)
        LANES_IN(lanes) slots[(u16)(target + i)][lane] = WORD(data + i + rows[lane] * table->stride);
}
