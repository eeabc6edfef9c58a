/* Table lookups. ../tables.py lays a bank out, and ../indexes.py chooses each table's index.
 *
 * The earliest row that matches wins. `open_table` checks once that a table and its index lie inside the
 * bank, and picks the function that searches it, so that a lookup need check only the rows' numbers.
 */
#include "machine.h"
#ifdef __x86_64__
#include <immintrin.h>
#endif

enum { SCAN, GROUPS, FILTERS };
enum { HEAD_KIND, HEAD_PARTS, HEAD_ROWS, HEAD_WORDS };
enum { LINE_WORDS = 8 };
enum { SCAN_ROWS = 8, MOST_SCAN_BLOCKS = 4 };
enum { GROUP_FIRST_ROW, GROUP_SEED, GROUP_BUCKETS, GROUP_BUCKET_WRAP, GROUP_HEAD_WORDS };
enum { MOST_FILTERS = 32, BLOCK_WORDS = 8, BLOCK_ROWS = 64 * BLOCK_WORDS, FILTER_WORDS = 16 * BLOCK_WORDS };

/* For a function that takes the key's width, so that a caller who knows it gets a copy without the loops. */
#define SPECIALISED static inline __attribute__((always_inline))
#define EVERY_WORD _Pragma("GCC unroll 4") for (u64 word = 0; word < BLOCK_WORDS; word++)

static inline u64 in_whole_lines(u64 words) {
    return (words + LINE_WORDS - 1) / LINE_WORDS * LINE_WORDS;
}

/* The row after the last stands for a miss. */
static inline const u64 *data_of(const Table *table, u64 row) {
    return table->rows + row * table->row_words + 2 * table->key_words;
}

/* A range may take several words. They come lowest first, so each that differs overrules those before. */
static inline bool within_ranges(const Table *table, const u64 *key, const u64 *lows, const u64 *highs) {
    const u64 *ends_range = table->rows - (table->key_words - table->masked_words);
    bool below = false, above = false;
    for (u64 i = table->masked_words; i < table->key_words; i++) {
        below = key[i] == lows[i] ? below : key[i] < lows[i];
        above = key[i] == highs[i] ? above : key[i] > highs[i];
        if (*ends_range++ && (below || above))
            return false;
    }
    return true;
}

SPECIALISED bool fits(const Table *table, const u64 *key, const u64 *first, u64 masked_words, u64 key_words) {
    const u64 *second = first + key_words;
    u64 differs = 0;
    for (u64 i = 0; i < masked_words; i++)
        differs |= (key[i] & first[i]) ^ second[i];
    return !differs && (masked_words == key_words || within_ranges(table, key, first, second));
}

SPECIALISED bool matches(const Table *table, const u64 *key, u64 row, u64 masked_words, u64 key_words) {
    return fits(table, key, table->rows + row * table->row_words, masked_words, key_words) &&
           (!table->ends || *table->revision < table->ends[row]);
}

bool row_matches(const Table *table, const u64 *key, const u64 *row) {
    return fits(table, key, row, table->masked_words, table->key_words);
}

static const u64 *walk(const Table *table, const u64 *key) {
    u64 row = 0;
    while (row < table->row_count && !matches(table, key, row, table->masked_words, table->key_words))
        row++;
    return data_of(table, row);
}

#ifdef __x86_64__
#define WITH_AVX2 __attribute__((target("avx2,bmi,bmi2")))

/* A bit for each of four rows whose word matches. Their values lie a block's length after their masks. */
WITH_AVX2 static inline u64 match_four(u64 word, const u64 *masks) {
    __m256i masked = _mm256_set1_epi64x(word) & _mm256_loadu_si256((const __m256i *)masks);
    __m256i values = _mm256_loadu_si256((const __m256i *)(masks + SCAN_ROWS));
    return _mm256_movemask_pd((__m256d)_mm256_cmpeq_epi64(masked, values));
}

/* `walk` with no branch on the key. */
WITH_AVX2 SPECIALISED const u64 *scan(const Table *table, const u64 *key, u64 blocks, u64 key_words) {
    const u64 *masks = table->index;
    u64 found = 1ull << table->row_count;
    for (u64 block = 0; block < blocks; block++) {
        u64 matching = 0xFF;
        for (u64 i = 0; i < key_words; i++, masks += 2 * SCAN_ROWS)
            matching &= match_four(key[i], masks) | match_four(key[i], masks + 4) << 4;
        found |= matching << block * SCAN_ROWS;
    }
    return data_of(table, __builtin_ctzll(found));
}

WITH_AVX2 static const u64 *scan_any(const Table *t, const u64 *key) { return scan(t, key, t->parts, t->key_words); }
WITH_AVX2 static const u64 *scan_8(const Table *table, const u64 *key) { return scan(table, key, 1, 1); }
WITH_AVX2 static const u64 *scan_16(const Table *table, const u64 *key) { return scan(table, key, 2, 1); }
WITH_AVX2 static const u64 *scan_24(const Table *table, const u64 *key) { return scan(table, key, 3, 1); }
WITH_AVX2 static const u64 *scan_32(const Table *table, const u64 *key) { return scan(table, key, 4, 1); }
#endif

static Find *choose_scan(const Table *table) {
#ifdef __x86_64__
    static Find *const of_one_word[] = {walk, scan_8, scan_16, scan_24, scan_32};
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
        return table->key_words == 1 ? of_one_word[table->parts] : scan_any;
#endif
    (void)table;
    return walk;
}

/* The other indexes only propose rows, and leave the last word to `matches`. */
Find *find_past_ended_rows(const Table *table) {
    return table->parts <= MOST_SCAN_BLOCKS && table->find == choose_scan(table) ? walk : table->find;
}

/* Rows that share their masks form a hashed group. A bucket holds half of the hash, and row + 1. */
SPECIALISED u64 probe_group(const Table *table, const u64 *key, const u64 *group, u64 key_words) {
    u64 hash = group[GROUP_SEED], wrap = group[GROUP_BUCKET_WRAP];
    for (u64 i = 0; i < key_words; i++)
        hash = mix(hash, key[i] & group[GROUP_HEAD_WORDS + i]);
    const u64 *buckets = table->index + group[GROUP_BUCKETS];
    for (u64 step = 0, bucket; step <= wrap && (bucket = buckets[(hash + step) & wrap]); step++) {
        u32 row = bucket - 1;
        if (bucket >> 32 == hash >> 32 && row < table->row_count && matches(table, key, row, key_words, key_words))
            return row;
    }
    return table->row_count;
}

/* Groups are in the order of their first rows, so a hit rules out those that start after it. */
static const u64 *probe_groups(const Table *table, const u64 *key) {
    u64 best = table->row_count;
    const u64 *group = table->index;
    for (u64 left = table->parts; left && group[GROUP_FIRST_ROW] < best; left--) {
        u64 row = probe_group(table, key, group, table->key_words);
        best = Py_MIN(row, best);
        group += GROUP_HEAD_WORDS + table->key_words;
    }
    return data_of(table, best);
}

static const u64 *probe_one_word(const Table *table, const u64 *key) {
    return data_of(table, probe_group(table, key, table->index, 1));
}

/* A filter has, for each value of one nibble of the key, a bit vector of the rows that allow it. The rows
 * that every filter allows are tried in order. The row for a miss is among them, and matches any key. */
SPECIALISED const u64 *intersect(const Table *table, const u64 *key, u64 masked_words, u64 key_words) {
    const u64 *positions = table->index, *block = positions + in_whole_lines(table->parts);
    for (u64 first_row = 0; first_row <= table->row_count; first_row += BLOCK_ROWS) {
        u64 allowed[BLOCK_WORDS], words_left = 0;
        EVERY_WORD allowed[word] = ~0ull;
        for (u64 i = 0; i < table->parts; i++, block += FILTER_WORDS) {
            u64 nibble = key[key_words == 1 ? 0 : positions[i] / 64] >> positions[i] % 64 & 15;
            EVERY_WORD allowed[word] &= block[nibble * BLOCK_WORDS + word];
        }
        EVERY_WORD words_left |= (u64)(allowed[word] != 0) << word;
        for (; words_left; words_left &= words_left - 1) {
            u64 word = __builtin_ctzll(words_left);
            for (u64 rest = allowed[word]; rest; rest &= rest - 1) {
                u64 row = Py_MIN(first_row + word * 64 + __builtin_ctzll(rest), table->row_count);
                if (matches(table, key, row, masked_words, key_words))
                    return data_of(table, row);
            }
        }
    }
    return data_of(table, table->row_count);
}

WITH_WIDEST_VECTORS static const u64 *intersect_any(const Table *table, const u64 *key) {
    return intersect(table, key, table->masked_words, table->key_words);
}

WITH_WIDEST_VECTORS static const u64 *intersect_one_word(const Table *table, const u64 *key) {
    return intersect(table, key, 1, 1);
}

/* These three return NULL unless the index fits in `room` words. */
static Find *open_scan(const Table *table, u64 room) {
    bool fits = table->parts <= MOST_SCAN_BLOCKS && table->row_count <= table->parts * SCAN_ROWS &&
                (u64)table->parts * table->key_words * 2 * SCAN_ROWS <= room;
    return fits ? choose_scan(table) : NULL;
}

static Find *open_groups(const Table *table, u64 room) {
    u64 group_words = GROUP_HEAD_WORDS + table->key_words;
    if (table->parts * group_words > room)
        return NULL;
    for (const u64 *group = table->index; group < table->index + table->parts * group_words; group += group_words)
        if (group[GROUP_BUCKETS] > room || group[GROUP_BUCKET_WRAP] >= room - group[GROUP_BUCKETS])
            return NULL;
    return table->parts == 1 && table->key_words == 1 ? probe_one_word : probe_groups;
}

static Find *open_filters(const Table *table, u64 room) {
    u64 blocks = table->row_count / BLOCK_ROWS + 1;
    if (table->parts > MOST_FILTERS || in_whole_lines(table->parts) + table->parts * blocks * FILTER_WORDS > room)
        return NULL;
    for (u64 i = 0; i < table->parts; i++)
        if (table->index[i] / 64 >= table->key_words)
            return NULL;
    return table->masked_words == 1 && table->key_words == 1 ? intersect_one_word : intersect_any;
}

bool open_table(Table *table, Bank bank, u64 number, Shape shape) {
    u64 key_words = (u64)shape.masked_words + shape.range_words, bank_words = bank.wrap + 1;
    u64 address = bank.words[number & bank.wrap] & bank.wrap;
    if (key_words > MOST_KEY_WORDS || address + HEAD_WORDS > bank_words)
        return false;
    const u64 *head = bank.words + address;
    *table = (Table){
        .row_count = head[HEAD_ROWS], .parts = head[HEAD_PARTS], .row_words = 2 * key_words + shape.data_words,
        .masked_words = shape.masked_words, .key_words = key_words, .data_words = shape.data_words,
    };
    u64 rows_at = address + HEAD_WORDS + shape.range_words;
    u64 index_at = in_whole_lines(rows_at + ((u64)table->row_count + 1) * table->row_words);
    if (index_at > bank_words)
        return false;
    table->rows = bank.words + rows_at;
    table->index = bank.words + index_at;
    switch (head[HEAD_KIND]) {
    case SCAN:    table->find = open_scan(table, bank_words - index_at); break;
    case GROUPS:  table->find = open_groups(table, bank_words - index_at); break;
    case FILTERS: table->find = open_filters(table, bank_words - index_at); break;
    }
    return table->find;
}
