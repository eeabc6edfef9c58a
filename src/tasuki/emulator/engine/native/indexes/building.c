/* Chooses a table's kind of index, and builds hashed groups. */
#include "building.h"

enum { FEW_GROUPS = 2, MOST_GROUPS = 32, ROWS_FILTERED_PER_PROBE = 1024 };
/* With buckets half full, one in 300 overflows. Only many rows with one key fill a long run of them. */
enum { ROWS_PER_BUCKET = BUCKET_ENTRIES / 2, MOST_FULL_BUCKETS = 64 };

/* Returns the group with this row's mask, or NULL. */
static Group *group_with(const Table *table, const u64 *row) {
    for (u32 number = 0; number < table->parts; number++)
        if (!memcmp(group_of(table, number)->mask, row, table->key_words * sizeof(u64)))
            return (Group *)group_of(table, number);
    return NULL;
}

/* Of equal rows the earliest is inserted, and so found, first. */
static bool insert(const Table *table, Bucket *lines, u32 number) {
    const u64 *row = row_of(table, number);
    const Group *group = group_with(table, row);
    u64 hash = group->seed;
    for (u64 i = 0; i < table->key_words; i++)
        hash = mix(hash, row[table->key_words + i]);
    for (u64 step = 0; step < MOST_FULL_BUCKETS || !table->key_words; step++) {
        u32 *bucket = lines[group->first_line + (first_bucket(group, hash) + step) % group->bucket_count], used = 0;
        for (u32 i = 0; i < BUCKET_ENTRIES; i++)
            used += bucket[i] != NO_ENTRY;
        if (used < BUCKET_ENTRIES) {
            bucket[used] = (hash & ~number_bits(table)) | number;
            return true;
        }
    }
    return false;
}

/* Refuses rows with so many masks that a probe for each would cost more than bit vectors. */
static bool build_groups(Table *table, Buffer *index, u64 seed) {
    u32 most = Py_MIN(FEW_GROUPS + table->row_count / ROWS_FILTERED_PER_PROBE, MOST_GROUPS);
    table->kind = GROUPS, table->parts = index->used = 0;
    for (u32 number = 0; number < table->row_count; number++) {
        const u64 *row = row_of(table, number);
        Group *group = group_with(table, row);
        if (group)
            group->bucket_count++; /* It counts rows until all have been seen. */
        else if (table->parts++ == most)
            return false;
        else {
            append(index, &(Group){.first_row = number, .seed = mix(seed, number), .bucket_count = 1}, sizeof(Group));
            append(index, row, table->key_words * sizeof(u64));
            table->index = (const u64 *)index->bytes;
        }
    }
    u64 lines = in_whole_lines(index->used / sizeof(u64)) / LINE_WORDS;
    for (u32 number = 0; number < table->parts; number++) {
        Group *group = (Group *)group_of(table, number);
        group->first_line = lines;
        lines += group->bucket_count = group->bucket_count / ROWS_PER_BUCKET + 1;
    }
    append_filled(index, (u8)NO_ENTRY, lines * LINE_BYTES - index->used);
    table->index = (const u64 *)index->bytes;
    for (u32 number = 0; number < table->row_count; number++)
        if (!insert(table, (Bucket *)index->bytes, number))
            return false;
    return true;
}

PyObject *build_index(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer words;
    Shape shape;
    u64 seed;
    if (!PyArg_ParseTuple(arguments, "y*(HHH)K", &words, &shape.masked_words, &shape.range_words, &shape.data_words, &seed))
        return NULL;
    Table table;
    Buffer index = {0};
    bool has_rows = open_rows(&table, words.buf, words.len / sizeof(u64), shape);
    table.kind = SCAN, table.parts = 0;
    if (has_rows && table.row_count > MOST_ROWS_SCANNED &&
        (shape.range_words || !(build_trie(&table, &index) || build_groups(&table, &index, seed))))
        build_blocks(&table, &index, seed);
    PyBuffer_Release(&words);
    if (!has_rows)
        return PyErr_Format(PyExc_ValueError, "the words must hold the table's rows");
    append_filled(&index, 0, -index.used % LINE_BYTES);
    return Py_BuildValue("IIN", table.kind, table.parts, bytes_of(&index));
}
