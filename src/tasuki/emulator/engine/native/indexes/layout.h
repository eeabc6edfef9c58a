/* How a table and its index lie in a bank. ../../tables.py lays out the rows, building.c and blocks.c make the
 * index, opening.c checks it, and ../lanes/search.h searches it.
 *
 * The earliest row that matches wins. An index only proposes rows, and `is_match` has the last word. So an index
 * stays right when a write ends one of its rows, and a row's number is all that a search must check.
 */
#pragma once
#include "../machine.h"

enum { HEAD_KIND, HEAD_PARTS, HEAD_ROWS, HEAD_WORDS };
enum { LINE_WORDS = 8, LINE_BYTES = 64 };

/* The kinds of index, and what `parts` counts in each. */
enum {
    SCAN,      /* No index: a few rows are each compared with all the keys. */
    GROUPS,    /* Groups, in the order of their first rows. */
    TRIE,      /* The cells of a trie. */
    BLOCKS,    /* Blocks of rows, in the order of their first rows. */
    SUMMARIES, /* Blocks whose members are blocks of rows, each named by its line after the last summary. */
};
enum { MOST_ROWS_SCANNED = 32, MOST_DATA_SCANNED = 3 };

/* Rows that share their masks form a group, which has a hash table. Its buckets are one cache line each, and fill
 * from the front. An entry has the row's number in its low bits, and bits of the hash above. */
enum { BUCKET_ENTRIES = 16 };
static const u32 NO_ENTRY = UINT32_MAX;
typedef u32 Bucket[BUCKET_ENTRIES];
typedef struct {
    u64 first_row, seed, first_line, bucket_count, mask[];
} Group;

/* Rows that are prefixes form a trie with compressed levels and paths (Nilsson and Karlsson, "IP-address lookup
 * using LC-tries", 1999). Its cells are: for each row, the longest other row that encloses it; the root; the nodes.
 * A node is `position << 5 | bits`, and then a child for each value of those bits of the key. A child, like the root,
 * is INNER plus a node's cell, or a row. Every row that matches a key is the row that it leads to, or encloses that. */
static const u32 INNER = 1u << 31;
enum { MOST_TRIE_WORDS = 8, MOST_TRIE_LEVELS = 64 * MOST_TRIE_WORDS };

/* Other rows get bit vectors (Lakshman and Stiliadis, "High-speed policy-based packet forwarding", 1998).
 * A *filter* has, for each value of the key's nibble at its position, a bit for each member that allows the value.
 * In a large table, like rows share a block, so that summaries can rule most blocks out (Baboescu and Varghese,
 * "Scalable packet classification", 2001). */
enum { BLOCK_MEMBERS = 512, MOST_FILTERS = 29 };
typedef u64 Line[LINE_WORDS];
typedef struct {
    u32 first_row, is_consecutive, filter_count, positions[MOST_FILTERS];
    u32 members[BLOCK_MEMBERS];
    Line filters[][16];
} FilterBlock;

static inline u64 in_whole_lines(u64 words) {
    return (words + LINE_WORDS - 1) / LINE_WORDS * LINE_WORDS;
}

static inline const Group *group_of(const Table *table, u64 number) {
    return (const Group *)(table->index + number * (sizeof(Group) / sizeof(u64) + table->key_words));
}

static inline u64 first_bucket(const Group *group, u64 hash) {
    return (hash >> 32) * group->bucket_count >> 32;
}

/* The bits of a bucket's entry that hold the row's number. */
static inline u32 number_bits(const Table *table) {
    return UINT32_MAX >> __builtin_clz(table->row_count | 1);
}

static inline const FilterBlock *block_after(const FilterBlock *block) {
    return (const FilterBlock *)block->filters[block->filter_count];
}

/* The row after the last stands for a miss, and matches any key. */
static inline const u64 *row_of(const Table *table, u64 number) {
    return table->rows + number * table->row_words;
}

static inline bool has_narrow_key(const Table *table) {
    return table->masked_words == 1 && table->key_words == 1;
}

/* A range may take several words, which come lowest first. */
static inline bool ends_a_range(const Table *table, u64 word) {
    return (table->rows - table->key_words)[word];
}

/* `key` points into a slot, so its words lie LANES apart. */
static inline bool row_matches(const Table *table, const u64 *key, const u64 *first) {
    const u64 *second = first + table->key_words;
    u64 differs = 0, i = 0;
    for (; i < table->masked_words; i++)
        differs |= (key[i * LANES] & first[i]) ^ second[i];
    for (bool below = false, above = false; i < table->key_words; i++) {
        u64 word = key[i * LANES];
        below = word == first[i] ? below : word < first[i];
        above = word == second[i] ? above : word > second[i];
        differs |= ends_a_range(table, i) & (below | above);
    }
    return !differs;
}

static inline bool has_ended(const Table *table, u64 number) {
    return table->ends && *table->revision >= table->ends[number];
}

/* False for a lower word of a range whose bounds differ in a higher word. Such a word may have any value. */
static inline bool bounds_word(const Table *table, const u64 *row, u64 word) {
    for (; word >= table->masked_words && word + 1 < table->key_words && !ends_a_range(table, word); word++)
        if (row[word + 1] != row[table->key_words + word + 1])
            return false;
    return true;
}

/* Returns a bit for each value of a nibble that a row allows. */
enum { EVERY_VALUE = 0xFFFF };
static inline u16 allowed_values(const Table *table, const u64 *row, u32 position) {
    /* For each mask, the values that it turns into 0. */
    static const u16 ignored[] = {0xFFFF, 0x5555, 0x3333, 0x1111, 0x0F0F, 0x0505, 0x0303, 0x0101,
                                  0x00FF, 0x0055, 0x0033, 0x0011, 0x000F, 0x0005, 0x0003, 0x0001};
    u64 word = position / 64, first = row[word] >> position % 64, second = row[table->key_words + word] >> position % 64;
    if (word < table->masked_words)
        return ignored[first % 16] << second % 16;
    u32 span = ((2u << Py_MIN(second - first, 15)) - 1) << first % 16;
    return bounds_word(table, row, word) ? span | span >> 16 : EVERY_VALUE;
}

/* Fills in all of a table that its head and its shape say, but for its index. False unless its rows fit in `room`. */
bool open_rows(Table *, const u64 *head, u64 room, Shape);
