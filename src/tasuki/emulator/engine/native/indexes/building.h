/* Each builder writes an index of layout.h to an empty buffer, and sets the table's `kind` and `parts`.
 * False means that this kind of index does not suit the rows. */
#pragma once
#include "../records.h"
#include "layout.h"

bool build_trie(Table *, Buffer *index);
void build_blocks(Table *, Buffer *index, u64 seed);
PyObject *build_index(PyObject *module, PyObject *arguments);

/* Appends `length` copies of one byte, and returns where they are until the buffer next grows. */
static inline void *append_filled(Buffer *self, u8 byte, size_t length) {
    void *added = memset(reserve(self, length), byte, length);
    self->used += length;
    return added;
}

static inline u32 bit_length(u64 number) {
    return number ? 64 - __builtin_clzll(number) : 0;
}
