/* Checks once that a table and its index lie inside the bank, so that searches need not. */
#include "layout.h"

static bool groups_fit(const Table *table, u64 lines) {
    if (table->parts * (sizeof(Group) + table->key_words * sizeof(u64)) > lines * LINE_BYTES)
        return false;
    for (u64 number = 0; number < table->parts; number++) {
        const Group *group = group_of(table, number);
        if (group->first_line > lines || group->bucket_count - 1 >= Py_MIN(lines - group->first_line, UINT32_MAX))
            return false;
    }
    return true;
}

static bool block_fits(const Table *table, u64 line, u64 lines) {
    if (line + sizeof(FilterBlock) / LINE_BYTES > lines)
        return false;
    const FilterBlock *block = (const FilterBlock *)(table->index + line * LINE_WORDS);
    if (block->filter_count > MOST_FILTERS || line + sizeof *block / LINE_BYTES + 16 * block->filter_count > lines)
        return false;
    for (u32 i = 0; i < block->filter_count; i++)
        if (block->positions[i] / 64 >= table->key_words)
            return false;
    return true;
}

static bool blocks_fit(Table *table, u64 lines) {
    const FilterBlock *first = (const FilterBlock *)table->index, *end = first;
    for (u64 number = 0; number < table->parts; number++, end = block_after(end))
        if (!block_fits(table, (const Line *)end - (const Line *)first, lines))
            return false;
    table->summarised = (const u64 *)end;
    for (const FilterBlock *summary = first; table->kind == SUMMARIES && summary < end; summary = block_after(summary))
        for (u32 i = 0; i < BLOCK_MEMBERS; i++)
            if (!block_fits(table, (const Line *)end - (const Line *)first + summary->members[i], lines))
                return false;
    return true;
}

bool open_rows(Table *table, const u64 *head, u64 room, Shape shape) {
    u64 key_words = (u64)shape.masked_words + shape.range_words, rows_at = HEAD_WORDS + shape.range_words;
    if (key_words > MOST_KEY_WORDS || rows_at > room || head[HEAD_ROWS] >= INNER)
        return false;
    *table = (Table){
        .kind = head[HEAD_KIND], .parts = head[HEAD_PARTS], .row_count = head[HEAD_ROWS], .rows = head + rows_at,
        .row_words = 2 * key_words + shape.data_words, .masked_words = shape.masked_words, .key_words = key_words,
        .data_words = shape.data_words,
    };
    return ((u64)table->row_count + 1) * table->row_words <= room - rows_at;
}

bool open_table(Table *table, Bank bank, u64 number, Shape shape) {
    u64 address = bank.words[number & bank.wrap] & bank.wrap, bank_words = bank.wrap + 1;
    if (!open_rows(table, bank.words + address, bank_words - address, shape))
        return false;
    u64 index_at = Py_MIN(in_whole_lines(row_of(table, table->row_count + 1) - bank.words), bank_words);
    u64 lines = (bank_words - index_at) / LINE_WORDS;
    table->index = bank.words + index_at;
    switch (table->kind) {
    case SCAN:   return table->row_count <= MOST_ROWS_SCANNED;
    case GROUPS: return groups_fit(table, lines);
    case TRIE:   return table->key_words && table->row_count < table->parts && table->parts <= lines * LINE_BYTES / sizeof(u32);
    default:     return blocks_fit(table, lines);
    }
}

size_t count_half_rows(const Table *table) {
    if (table->kind != SCAN || !has_narrow_key(table) || !table->data_words || table->data_words > MOST_DATA_SCANNED)
        return 0;
    const u64 *miss = row_of(table, table->row_count);
    u64 bits = 0;
    for (const u64 *word = table->rows; word < miss + table->row_words; word++)
        bits |= *word;
    return bits >> 32 ? 0 : (table->row_count + 1) * table->row_words;
}

void copy_half_rows(Table *table, u32 *halves) {
    table->half_rows = halves;
    table->has_one_mask = true;
    for (u32 number = 0; number < table->row_count; number++)
        table->has_one_mask &= row_of(table, number)[0] == table->rows[0];
    *halves++ = table->rows[0];
    for (u32 number = table->row_count + 1; number--;)
        for (u32 i = number == table->row_count ? 2 : table->has_one_mask; i < table->row_words; i++)
            *halves++ = row_of(table, number)[i];
}
