/* Looks up the keys of many lanes at once, in the indexes of ../indexes/layout.h.
 *
 * A lookup in a large table waits for memory. So each step is taken for all lanes before the next, and without
 * a branch on what it reads, which lets the processor fetch the lanes' cache lines at the same time.
 */
#pragma once
#include "../indexes/layout.h"
#include "vectors.h"

/* `best` has the earliest row that is known to match in each lane. `is_narrow` says that the key is one masked word. */
typedef struct {
    const Table *table;
    const Slot *key;
    u32 *best;
    bool is_narrow;
} Search;

SPECIALISED bool is_match(Search search, u32 lane, u32 number) {
    const u64 *row = row_of(search.table, number), *key = &search.key[0][lane];
    bool matches = search.is_narrow ? (*key & row[0]) == row[1] : row_matches(search.table, key, row);
    return matches & !has_ended(search.table, number);
}

static inline void prefetch_row(const Table *table, u32 number) {
    __builtin_prefetch(row_of(table, number));
    __builtin_prefetch(row_of(table, number + 1) - 1);
}

/* Tries one row in each lane, and returns the lanes in which it does not match. */
SPECIALISED u32 try_rows(Search search, u32 lanes, const u32 *numbers) {
    u32 failed = 0;
    LANES_IN(lanes) {
        u32 fails = !is_match(search, lane, numbers[lane]);
        search.best[lane] = Py_MIN(search.best[lane], numbers[lane] | -fails);
        failed |= fails << lane;
    }
    return failed;
}

/* Scanning */

static inline Mask part_matches(const Table *table, const Slot *key, u32 part, const u64 *row) {
    Mask matches = mask_of(-1), below = mask_of(0), above = below;
    u32 i = 0;
    for (; i < table->masked_words; i++)
        matches &= equal(PART(key[i]) & row[i], spread(row[table->key_words + i]));
    for (; i < table->key_words; i++) {
        Words word = PART(key[i]), low = spread(row[i]), high = spread(row[table->key_words + i]);
        below = (below & equal(word, low)) | less(word, low);
        above = (above & equal(word, high)) | less(high, word);
        if (ends_a_range(table, i))
            matches &= ~(below | above);
    }
    return matches;
}

/* Goes from the last row to the first, so that the earliest match is what stays. */
SPECIALISED void scan(Search search) {
    const Table *table = search.table;
    Words best[PARTS];
    EVERY_PART best[part] = spread(table->row_count);
    for (u32 number = table->row_count; number--;) {
        const u64 *row = row_of(table, number);
        if (!has_ended(table, number))
            EVERY_PART {
                Mask matches = search.is_narrow ? equal(PART(search.key) & row[0], spread(row[1]))
                                                : part_matches(table, search.key, part, row);
                best[part] = choose(matches, spread(number), best[part]);
            }
    }
    Slot numbers;
    EVERY_PART PART(numbers) = best[part];
    EVERY_LANE search.best[lane] = numbers[lane];
}

/* A whole lookup in the commonest table: a few rows, a narrow key, little data and no writes. */
SPECIALISED void scan_for_data(const Table *table, Slot *slots, u32 lanes, u32 data_words) {
    enum { PARTS_AT_ONCE = 2 }; /* More would not fit the registers of AVX2. */
    for (u32 first = 0; first < PARTS && lanes >> first * WORDS; first += PARTS_AT_ONCE) {
        const u64 *row = table->rows + (2 + data_words) * table->row_count;
        Words data[PARTS_AT_ONCE][MOST_DATA_SCANNED];
        for (u32 i = 0; i < data_words; i++)
            data[0][i] = data[1][i] = spread(row[2 + i]);
        while (row != table->rows) {
            row -= 2 + data_words;
            for (u32 part = first; part < first + PARTS_AT_ONCE; part++) {
                Mask matches = equal(PART(slots) & row[0], spread(row[1]));
                for (u32 i = 0; i < data_words; i++)
                    data[part - first][i] = choose(matches, spread(row[2 + i]), data[part - first][i]);
            }
        }
        for (u32 part = first; part < first + PARTS_AT_ONCE; part++)
            for (u32 i = 0; i < data_words; i++)
                write_part(slots[i], part, lanes, data[part - first][i]);
    }
}

/* The same in a table's half rows. Each vector has the keys of two parts: one in the lower halves of its words. */
SPECIALISED void scan_half_rows(const Table *table, Slot *slots, u32 lanes, u32 data_words, bool has_one_mask) {
    enum { PAIRS = PARTS / 2 };
    const u32 *row = table->half_rows + 1;
    HalfWords keys[PAIRS], data[PAIRS][MOST_DATA_SCANNED];
    for (u32 pair = 0; pair < PAIRS; pair++) {
        const Words *parts = (const Words *)slots + 2 * pair;
        keys[pair] = (HalfWords)((parts[0] & UINT32_MAX) | parts[1] << 32);
        keys[pair] &= has_one_mask ? row[-1] : UINT32_MAX;
        for (u32 i = 0; i < data_words; i++)
            data[pair][i] = (HalfWords){0} + row[i];
    }
    row += data_words;
    for (u32 left = table->row_count; left; left--, row += !has_one_mask + 1 + data_words)
        for (u32 pair = 0; pair < PAIRS; pair++) {
            HalfWords masked = keys[pair] & (has_one_mask ? UINT32_MAX : row[0]);
            for (u32 i = 0; i < data_words; i++)
                data[pair][i] = choose_where_equal(masked, row[!has_one_mask], row[!has_one_mask + 1 + i], data[pair][i]);
        }
    for (u32 i = 0; i < data_words; i++)
        EVERY_PART write_part(slots[i], part, lanes, (Words)data[part / 2][i] >> part % 2 * 32 & UINT32_MAX);
}

/* Hashed groups */

/* A bit for each entry that has the same bits of the hash. */
static inline u32 entries_like(const u32 *bucket, u32 hash, u32 numbers) {
    u32 found = 0;
    for (u32 i = 0; i < BUCKET_ENTRIES; i += 2 * WORDS)
        found |= zero_halves((*(const HalfWords *)(bucket + i) ^ hash) & ~numbers) << i;
    return found;
}

/* For the few keys that their first likely entry does not settle. */
static void probe_on(Search search, const Group *group, u32 lane, u64 hash) {
    const Table *table = search.table;
    const Bucket *buckets = (const Bucket *)table->index + group->first_line;
    u32 numbers[LANES];
    for (u64 step = 0; step < group->bucket_count; step++) {
        const u32 *bucket = buckets[(first_bucket(group, hash) + step) % group->bucket_count];
        for (u32 found = entries_like(bucket, hash, number_bits(table)); found; found &= found - 1) {
            numbers[lane] = Py_MIN(bucket[__builtin_ctz(found)] & number_bits(table), table->row_count);
            if (!try_rows(search, 1u << lane, numbers))
                return;
        }
        if (bucket[BUCKET_ENTRIES - 1] == NO_ENTRY)
            return;
    }
}

SPECIALISED void probe_group(Search search, const Group *group, u32 lanes) {
    const Table *table = search.table;
    const Bucket *all = (const Bucket *)table->index + group->first_line;
    const u32 *buckets[LANES], numbered = number_bits(table);
    u32 numbers[LANES], likely = 0, full = 0;
    Slot hashes;
    LANES_IN(lanes) {
        u64 hash = group->seed;
        for (u32 i = 0; i < (search.is_narrow ? 1 : table->key_words); i++)
            hash = mix(hash, search.key[i][lane] & group->mask[i]);
        __builtin_prefetch(buckets[lane] = all[first_bucket(group, hashes[lane] = hash)]);
    }
    LANES_IN(lanes) {
        u32 found = entries_like(buckets[lane], hashes[lane], numbered), last = BUCKET_ENTRIES - 1;
        u32 entry = buckets[lane][__builtin_ctz(found | 1u << last)] | -(u32)!found;
        prefetch_row(table, numbers[lane] = Py_MIN(entry & numbered, table->row_count));
        likely |= (u32)(found != 0) << lane;
        full |= (u32)(buckets[lane][last] != NO_ENTRY) << lane;
    }
    u32 unsettled = try_rows(search, likely, numbers) | (full & ~likely);
    LANES_IN(unsettled) probe_on(search, group, lane, hashes[lane]);
}

/* The lanes whose best row so far comes after this one. */
static inline u32 lanes_after(Search search, u32 lanes, u32 number) {
    u32 after = 0;
    for (u32 lane = 0; lane < LANES; lane += 2 * WORDS)
        after |= zero_halves((HalfWords)(*(HalfWords *)&search.best[lane] <= number)) << lane;
    return lanes & after;
}

SPECIALISED void probe_groups(Search search, u32 lanes) {
    for (u32 number = 0; number < search.table->parts; number++) {
        const Group *group = group_of(search.table, number);
        if ((lanes = lanes_after(search, lanes, group->first_row)))
            probe_group(search, group, lanes);
    }
}

/* Tries */

SPECIALISED void descend_trie(Search search, u32 lanes) {
    const Table *table = search.table;
    const u32 *cells = (const u32 *)table->index, last = table->parts - 1, miss = table->row_count;
    u32 children[LANES];
    EVERY_LANE children[lane] = cells[miss];
    for (u32 level = 0, inner = cells[miss] & INNER ? lanes : 0, still; inner && level < MOST_TRIE_LEVELS; level++) {
        still = 0;
        LANES_IN(inner) {
            u32 node = Py_MIN(children[lane] - INNER, last), position = cells[node] >> 5;
            u64 word = search.key[search.is_narrow ? 0 : Py_MIN(position / 64, table->key_words - 1u)][lane];
            u32 digit = word >> position % 64 & ((1u << cells[node] % 32) - 1);
            children[lane] = cells[Py_MIN(node + 1 + digit, last)];
            still |= children[lane] / INNER << lane;
        }
        inner = still;
    }
    EVERY_LANE children[lane] = Py_MIN(children[lane], miss);
    while (lanes) {
        LANES_IN(lanes) prefetch_row(table, children[lane]);
        u32 failed = try_rows(search, lanes, children);
        lanes = 0;
        LANES_IN(failed) {
            children[lane] = Py_MAX(cells[children[lane]], children[lane] + 1);
            lanes |= (u32)(children[lane] < miss) << lane;
        }
    }
}

/* Bit vectors */

/* The members of a block that every filter allows, and a bit for each word of them that is not 0. */
typedef struct {
    Line members;
    u32 words;
} __attribute__((aligned(LINE_BYTES))) Candidates;

/* Returns the lanes that have any candidate. */
SPECIALISED u32 filter_block(Search search, const FilterBlock *block, u32 lanes, Candidates *candidates) {
    enum { LINE_PARTS = LINE_WORDS / WORDS };
    Slot lines[MOST_FILTERS];
    for (u32 i = 0; i < block->filter_count; i++) {
        u32 position = block->positions[i];
        EVERY_PART PART(lines[i]) = (u64)block->filters[i] + (PART(search.key[position / 64]) >> position % 64 & 15) * LINE_BYTES;
    }
    u32 hopeful = 0;
    LANES_IN(lanes) {
        Words allowed[LINE_PARTS];
        u32 empty = 0;
        for (u32 part = 0; part < LINE_PARTS; part++)
            allowed[part] = spread(-1);
        for (u32 i = 0; i < block->filter_count; i++)
            for (u32 part = 0; part < LINE_PARTS; part++)
                allowed[part] &= PART(lines[i][lane]);
        for (u32 part = 0; part < LINE_PARTS; part++) {
            PART(candidates[lane].members) = allowed[part];
            empty |= bits_of(equal(allowed[part], spread(0))) << part * WORDS;
        }
        candidates[lane].words = (u8)~empty;
        hopeful |= (u32)(candidates[lane].words != 0) << lane;
    }
    return hopeful;
}

static inline u32 take_candidate(Candidates *self) {
    u32 word = __builtin_ctz(self->words), member = 64 * word + __builtin_ctzll(self->members[word]);
    self->members[word] &= self->members[word] - 1;
    self->words ^= (u32)!self->members[word] << word;
    return member;
}

SPECIALISED void search_block(Search search, const FilterBlock *block, u32 lanes) {
    Candidates candidates[LANES];
    u32 numbers[LANES];
    if (!(lanes = lanes_after(search, lanes, block->first_row)))
        return;
    for (lanes = filter_block(search, block, lanes, candidates); lanes;) {
        u32 with_more = 0;
        LANES_IN(lanes) {
            u32 member = take_candidate(&candidates[lane]);
            u32 number = block->is_consecutive ? block->first_row + member : block->members[member];
            prefetch_row(search.table, numbers[lane] = Py_MIN(number, search.table->row_count));
            with_more |= (u32)(candidates[lane].words != 0) << lane;
        }
        lanes = try_rows(search, lanes, numbers) & with_more;
    }
}

static inline void prefetch_filters(Search search, const FilterBlock *block, u32 lanes) {
    LANES_IN(lanes)
        for (u32 i = 0; i < block->filter_count; i++)
            __builtin_prefetch(block->filters[i][search.key[block->positions[i] / 64][lane] >> block->positions[i] % 64 & 15]);
}

SPECIALISED void search_summary(Search search, const FilterBlock *summary, u32 lanes) {
    enum { BLOCKS_AHEAD = 2 };
    Candidates candidates[LANES], of_any = {0};
    u16 lanes_of[BLOCK_MEMBERS] = {0};
    struct {
        const FilterBlock *block;
        u32 lanes;
    } visits[BLOCK_MEMBERS];
    lanes = filter_block(search, summary, lanes, candidates);
    LANES_IN(lanes) {
        of_any.words |= candidates[lane].words;
        for (u32 word = 0; word < LINE_WORDS; word++)
            of_any.members[word] |= candidates[lane].members[word];
        while (candidates[lane].words)
            lanes_of[take_candidate(&candidates[lane])] |= 1u << lane;
    }
    u32 count = 0;
    for (; of_any.words; count++) {
        u32 member = take_candidate(&of_any);
        visits[count].block = (const FilterBlock *)(search.table->summarised + (u64)summary->members[member] * LINE_WORDS);
        visits[count].lanes = lanes_of[member];
        __builtin_prefetch(visits[count].block);
    }
    for (u32 i = 0; i < count && (lanes = lanes_after(search, lanes, visits[i].block->first_row)); i++) {
        if (i + BLOCKS_AHEAD < count)
            prefetch_filters(search, visits[i + BLOCKS_AHEAD].block, visits[i + BLOCKS_AHEAD].lanes & lanes);
        search_block(search, visits[i].block, visits[i].lanes);
    }
}

SPECIALISED void search_blocks(Search search, u32 lanes) {
    const FilterBlock *block = (const FilterBlock *)search.table->index;
    for (u32 left = search.table->parts; left-- && (lanes = lanes_after(search, lanes, block->first_row));) {
        if (search.table->kind == SUMMARIES)
            search_summary(search, block, lanes);
        else
            search_block(search, block, lanes);
        block = block_after(block);
    }
}

/* The instruction */

SPECIALISED void search_index(Search search, u32 lanes) {
    switch (search.table->kind) {
    case SCAN:   scan(search); break;
    case GROUPS: probe_groups(search, lanes); break;
    case TRIE:   descend_trie(search, lanes); break;
    default:     search_blocks(search, lanes);
    }
}

/* Gives each lane the first lane with the same key, which need not be one that runs. Returns those that `lanes` got.
 *
 * Most keys are a few bits of metadata, or fields that many flows share, so half of the lanes need no search. */
static inline u32 find_equal_keys(const u64 *key, u32 lanes, u64 *first_like) {
    Words firsts[PARTS], bits = {0};
    EVERY_PART firsts[part] = spread(0);
    _Pragma("GCC unroll 16") for (u32 lane = LANES; lane--;)
        for (u32 part = lane / WORDS; part < PARTS; part++)
            firsts[part] = choose(equal(PART(key), spread(key[lane])), spread(lane), firsts[part]);
    EVERY_PART {
        PART(first_like) = firsts[part];
        bits |= choose(mask_of(lanes >> part * WORDS), spread(1) << firsts[part], spread(0));
    }
    u32 found = 0;
    for (u32 i = 0; i < WORDS; i++)
        found |= bits[i];
    return found;
}

static inline void take_written_data(const Table *table, Slot *slots, u32 lanes, u32 searched, const u32 *best,
                                     const u64 *first_like) {
    const u64 *data[LANES];
    LANES_IN(searched) data[lane] = row_of(table, best[lane]) + 2 * table->key_words;
    find_written(table, slots, searched, best, data);
    for (u32 i = 0; i < table->data_words; i++)
        LANES_IN(lanes) slots[i][lane] = data[first_like[lane]][i];
}

__attribute__((noinline)) static void look_up_in_any(const Table *table, Slot *slots, u32 lanes) {
    u32 best[LANES], searched = lanes;
    Slot first_like;
    EVERY_LANE best[lane] = table->row_count, first_like[lane] = lane;
    if (has_narrow_key(table))
        search_index((Search){table, slots, best, true}, searched = find_equal_keys(slots[0], lanes, first_like));
    else
        search_index((Search){table, slots, best, false}, lanes);
    if (table->written)
        take_written_data(table, slots, lanes, searched, best, first_like);
    else
        for (u32 i = 0; i < table->data_words; i++) {
            const u64 *data = table->rows + 2 * table->key_words + i, row_words = table->row_words;
            Slot words;
            _Pragma("GCC unroll 16") for (u32 lane = 0; lane < LANES; lane++)
                words[lane] = data[best[first_like[lane]] * row_words];
            EVERY_PART write_part(slots[i], part, lanes, PART(words));
        }
}

__attribute__((noinline)) static void look_up_in_whole_rows(const Table *table, Slot *slots, u32 lanes) {
    switch (table->kind == SCAN && has_narrow_key(table) && !table->written ? table->data_words : 0) {
    case 1:  scan_for_data(table, slots, lanes, 1); break;
    case 2:  scan_for_data(table, slots, lanes, 2); break;
    case 3:  scan_for_data(table, slots, lanes, MOST_DATA_SCANNED); break;
    default: look_up_in_any(table, slots, lanes);
    }
}

/* Replaces the key in the slots from d on with the data of the winning row. */
static void look_up(Run *run, Instruction in, u32 lanes) {
    const Table *table = in.b < run->machine->table_count ? &run->machine->tables[in.b] : NULL;
    Slot *slots = run->slots + in.d;
    if (!table || in.d + table->row_words > SLOT_COUNT) {
        run->faults |= lanes;
        return;
    }
    switch (table->half_rows ? 2 * table->data_words + table->has_one_mask : 0) {
    case 2: scan_half_rows(table, slots, lanes, 1, false); break;
    case 3: scan_half_rows(table, slots, lanes, 1, true); break;
    case 4: scan_half_rows(table, slots, lanes, 2, false); break;
    case 5: scan_half_rows(table, slots, lanes, 2, true); break;
    case 6: scan_half_rows(table, slots, lanes, MOST_DATA_SCANNED, false); break;
    case 7: scan_half_rows(table, slots, lanes, MOST_DATA_SCANNED, true); break;
    default: look_up_in_whole_rows(table, slots, lanes);
    }
}
