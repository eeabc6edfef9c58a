/* The writes to one table of a bank. See ../replica.py. Its twin is the interpreter, given the entries as they
 * were at one revision.
 *
 * The bank's rows stay in the bank's index. A write only ends one, and a search then passes over it.
 *
 * A written row is met by the revisions from `first` until before `last`. Only the newest row for each match is
 * in the hash table, and the older ones hang from it. A lookup probes once for each distinct mask, best rank
 * first (Srinivasan, Suri and Varghese, "Packet classification using tuple space search", 1999). That is
 * slow for an access list. So rows with ranges, and those beyond the first few masks, go in filters.h instead.
 */
#include "filters.h"

enum { DELETE, PUT_ROW, SET_DEFAULT };
enum { CHANGE_KIND, CHANGE_RANK, CHANGE_ORDER, CHANGE_HEAD_WORDS };
enum { ROWS_AHEAD = 8 }; /* Each row that is changed misses the cache, so later ones are fetched meanwhile. */
enum { MOST_MASKS = 8, NO_SLOT = -1 };
static const u64 NEVER = UINT64_MAX;

/* `words` are as in a bank: masks and lower bounds, values and upper bounds, and data. */
typedef struct Row {
    i64 slot;
    struct Row *newer, *next_ended, *older, *next;
    u64 first, last, rank, order, words[];
} Row;

/* No row with this mask has a rank above `best_rank`. */
typedef struct {
    u64 row_count, best_rank, words[];
} Mask;

struct Rows {
    PyObject_HEAD
    Py_buffer bank, ranks; /* A word for each of the bank's rows: its rank, and in the lower half its order. */
    Table shape;           /* the table in the bank */
    u64 *ends;             /* for each of its rows, the first revision that does not meet it */
    u32 *numbers;          /* a hash table of their numbers + 1, by match and rank */
    u64 seed, numbers_wrap, wrap, match_count;
    Row **buckets, *defaults, *ended, **ended_tail; /* `ended` is in the order of `last`. */
    Mask **masks;
    size_t mask_count, most_masks;
    Filters filters;
};

/* The key's words lie `stride` apart. */
static inline u64 hash_of(const Rows *self, const u64 *key, u64 stride, const u64 *mask) {
    u64 hash = self->seed;
    for (u64 i = 0; i < self->shape.key_words; i++, key += stride)
        hash = mix(mix(hash, mask[i]), i < self->shape.masked_words ? *key & mask[i] : *key);
    return hash;
}

static inline Row **bucket_of(const Rows *self, const u64 *words) {
    return &self->buckets[hash_of(self, words + self->shape.key_words, 1, words) & self->wrap];
}

static inline const Row *as_of(const Row *row, u64 revision) {
    while (row && row->first > revision)
        row = row->older;
    return row && revision < row->last ? row : NULL;
}

static inline u64 bank_rank(const Rows *self, u64 number) {
    return ((const u64 *)self->ranks.buf)[number];
}

typedef struct {
    const u64 *data;
    u64 rank, order;
} Best;

static inline void try_row(const Table *table, const u64 *key, const Row *newest, Best *best) {
    const Row *row = newest->rank >= best->rank ? as_of(newest, *table->revision) : NULL;
    if (row && (row->rank > best->rank || row->order < best->order) && row_matches(table, key, row->words))
        *best = (Best){row->words + 2 * table->key_words, row->rank, row->order};
}

WITH_WIDEST_VECTORS static void try_filtered_rows(const Table *table, const Slot *key, u32 lanes, Best *best) {
    const Filters *filters = &table->written->filters;
    for (size_t slot = 0; slot < filters->slot_count; slot += BLOCK_SLOTS) {
        const Block *block = block_of(filters, slot);
        LANES_IN(lanes) {
            Vector allowed;
            if (block->best_rank < best[lane].rank || !filter(filters, block, &key[0][lane], &allowed))
                continue;
            for (int word = 0; word < VECTOR_WORDS; word++)
                for (u64 bits = allowed[word]; bits; bits &= bits - 1)
                    try_row(table, &key[0][lane], block->rows[64 * word + __builtin_ctzll(bits)], &best[lane]);
        }
    }
}

/* Takes each step along the chains for all lanes before the next, so that their cache lines are fetched together. */
static void try_hashed_rows(const Table *table, const Mask *mask, const Slot *key, u32 lanes, Best *best) {
    const Rows *self = table->written;
    Row *const *links[LANES];
    LANES_IN(lanes) {
        links[lane] = &self->buckets[hash_of(self, &key[0][lane], LANES, mask->words) & self->wrap];
        __builtin_prefetch(links[lane]);
    }
    while (lanes) {
        LANES_IN(lanes) lanes &= ~((u32)!*links[lane] << lane);
        LANES_IN(lanes) {
            __builtin_prefetch(&(*links[lane])->next);
            __builtin_prefetch(&(*links[lane])->words[table->row_words] - 1);
        }
        LANES_IN(lanes) {
            try_row(table, &key[0][lane], *links[lane], &best[lane]);
            links[lane] = &(*links[lane])->next;
        }
    }
}

void find_written(const Table *table, const Slot *key, u32 lanes, const u32 *numbers, const u64 **data) {
    const Rows *self = table->written;
    const Row *by_default = as_of(self->defaults, *table->revision);
    Best best[LANES];
    LANES_IN(lanes) {
        if (numbers[lane] < table->row_count)
            best[lane] = (Best){data[lane], bank_rank(self, numbers[lane]) >> 32, (u32)bank_rank(self, numbers[lane])};
        else
            best[lane] = (Best){by_default ? by_default->words + 2 * table->key_words : data[lane], 0, NEVER};
    }
    for (size_t i = 0, open = lanes; i < self->mask_count && open; i++) {
        LANES_IN(open) open &= ~((u32)(self->masks[i]->best_rank < best[lane].rank) << lane);
        try_hashed_rows(table, self->masks[i], key, open, best);
    }
    if (self->filters.slot_count)
        try_filtered_rows(table, key, lanes, best);
    LANES_IN(lanes) data[lane] = best[lane].data;
}

/* Changing */

static void *zeros(size_t size) {
    return memset(resized(NULL, size), 0, size);
}

static size_t place_of_mask(Rows *self, const u64 *words) {
    size_t at = 0;
    while (at < self->mask_count && memcmp(self->masks[at]->words, words, self->shape.masked_words * sizeof(u64)))
        at++;
    return at;
}

/* Lets lookups find a match that had no row. */
static void count_in(Rows *self, Row *row) {
    size_t at = place_of_mask(self, row->words), size = self->shape.masked_words * sizeof(u64);
    self->match_count++;
    if (at == self->most_masks) {
        row->slot = add_to_filters(&self->filters, &self->shape, row->words);
        return;
    }
    if (at == self->mask_count) {
        self->masks = resized(self->masks, ++self->mask_count * sizeof *self->masks);
        self->masks[at] = zeros(sizeof(Mask) + size);
        memcpy(self->masks[at]->words, row->words, size);
    }
    Mask *mask = self->masks[at];
    mask->row_count++;
    mask->best_rank = Py_MAX(mask->best_rank, row->rank);
    for (; at && self->masks[at - 1]->best_rank < mask->best_rank; at--)
        self->masks[at] = self->masks[at - 1];
    self->masks[at] = mask;
}

static void count_out(Rows *self, const Row *row) {
    size_t at = place_of_mask(self, row->words);
    self->match_count--;
    if (row->slot != NO_SLOT)
        take_from_filters(&self->filters, row->slot);
    else if (!--self->masks[at]->row_count) {
        free(self->masks[at]);
        memmove(self->masks + at, self->masks + at + 1, (--self->mask_count - at) * sizeof *self->masks);
    }
}

static inline void prefetch_row(const Row *row) {
    for (size_t line = 0; row && line < 3; line++)
        __builtin_prefetch((const char *)row + 64 * line);
}

static void grow(Rows *self) {
    Row **old = self->buckets;
    u64 old_count = self->wrap + 1;
    self->wrap = 2 * old_count - 1;
    self->buckets = zeros(2 * old_count * sizeof *old);
    for (u64 i = 0; i < old_count; i++) {
        const Row *later = old[(i + ROWS_AHEAD) & (old_count - 1)];
        prefetch_row(old[(i + 2 * ROWS_AHEAD) & (old_count - 1)]);
        prefetch_row(later ? later->next : NULL);
        for (Row *row; (row = old[i]);) {
            Row **bucket = bucket_of(self, row->words);
            old[i] = row->next;
            row->next = *bucket;
            *bucket = row;
        }
    }
    free(old);
}

/* Where the newest row with this match and rank is, or would go. */
static Row **place_of(Rows *self, const u64 *words, u64 rank) {
    Row **place = bucket_of(self, words);
    size_t size = 2 * self->shape.key_words * sizeof(u64);
    while (*place && ((*place)->rank != rank || memcmp((*place)->words, words, size)))
        place = &(*place)->next;
    return place;
}

/* Where the number of the bank's row with this match and rank is, or would go. */
static u32 *place_of_number(Rows *self, const u64 *words, u64 rank) {
    const Table *table = &self->shape;
    u64 at = mix(self->seed, rank);
    for (u64 i = 0; i < 2 * table->key_words; i++)
        at = mix(at, words[i]);
    for (u64 number; (number = self->numbers[at &= self->numbers_wrap]); at++) {
        const u64 *row = table->rows + --number * table->row_words;
        if (bank_rank(self, number) >> 32 == rank && !memcmp(row, words, 2 * table->key_words * sizeof(u64)))
            break;
    }
    return &self->numbers[at];
}

static void change(Rows *self, u64 revision, u64 kind, u64 rank, u64 order, const u64 *words) {
    u32 in_bank = kind == SET_DEFAULT ? 0 : *place_of_number(self, words, rank);
    if (in_bank)
        self->ends[in_bank - 1] = Py_MIN(self->ends[in_bank - 1], revision);
    Row **place = kind == SET_DEFAULT ? &self->defaults : place_of(self, words, rank), *old = *place;
    if (old && old->last == NEVER) {
        old->last = revision;
        *self->ended_tail = old;
        self->ended_tail = &old->next_ended;
    }
    if (kind == DELETE)
        return;
    Row *row = *place = resized(NULL, sizeof(Row) + self->shape.row_words * sizeof(u64));
    *row = (Row){.next = old ? old->next : NULL, .older = old, .first = revision, .last = NEVER,
                 .slot = old ? old->slot : NO_SLOT, .rank = rank, .order = order};
    memcpy(row->words, words, self->shape.row_words * sizeof(u64));
    if (old)
        old->newer = row;
    else if (kind == PUT_ROW)
        count_in(self, row);
    if (row->slot != NO_SLOT) {
        Block *block = block_of(&self->filters, row->slot);
        block->rows[row->slot % BLOCK_SLOTS] = row;
        block->best_rank = Py_MAX(block->best_rank, rank);
    }
    if (self->match_count > self->wrap)
        grow(self);
}

/* What Python sees */

static PyObject *rows_apply(Rows *self, PyObject *arguments) {
    u64 revision, stride = CHANGE_HEAD_WORDS + self->shape.row_words;
    Frame changes;
    if (!PyArg_ParseTuple(arguments, "Ky#", &revision, &changes.bytes, &changes.length))
        return NULL;
    const u64 *at = (const u64 *)changes.bytes;
    for (size_t left = changes.length / sizeof(u64) / stride; left--; at += stride) {
        if (left >= 2 * ROWS_AHEAD) {
            __builtin_prefetch(bucket_of(self, at + 2 * ROWS_AHEAD * stride + CHANGE_HEAD_WORDS));
            prefetch_row(*bucket_of(self, at + ROWS_AHEAD * stride + CHANGE_HEAD_WORDS));
        }
        change(self, revision, Py_MIN(at[CHANGE_KIND], SET_DEFAULT), at[CHANGE_RANK], at[CHANGE_ORDER],
               at + CHANGE_HEAD_WORDS);
    }
    Py_RETURN_NONE;
}

static PyObject *rows_collect(Rows *self, PyObject *arguments) {
    u64 floor, most;
    if (!PyArg_ParseTuple(arguments, "KK", &floor, &most))
        return NULL;
    Buffer data = {0};
    for (Row *row; most-- && (row = self->ended) && row->last <= floor; free(row)) {
        if (!(self->ended = row->next_ended))
            self->ended_tail = &self->ended;
        if (row->newer)
            row->newer->older = NULL;
        else {
            *place_of(self, row->words, row->rank) = row->next;
            count_out(self, row);
        }
        append(&data, row->words + 2 * self->shape.key_words, self->shape.data_words * sizeof(u64));
    }
    return bytes_of(&data);
}

static PyObject *rows_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    Rows *self = (Rows *)type->tp_alloc(type, 0);
    u64 number;
    Shape shape;
    int has_priorities;
    if (!self || !PyArg_ParseTuple(arguments, "y*K(HHH)y*Kp", &self->bank, &number, &shape.masked_words,
                                   &shape.range_words, &shape.data_words, &self->ranks, &self->seed, &has_priorities)) {
        Py_XDECREF(self);
        return NULL;
    }
    Bank bank = {self->bank.buf, self->bank.len / sizeof(u64) - 1};
    if (self->bank.len < 8 || !open_table(&self->shape, bank, number, shape) ||
        (size_t)self->ranks.len != self->shape.row_count * sizeof(u64)) {
        Py_DECREF(self);
        return PyErr_Format(PyExc_ValueError, "the bank must hold the table, and each row have a rank");
    }
    self->buckets = zeros(sizeof *self->buckets);
    self->ended_tail = &self->ended;
    self->most_masks = shape.range_words ? 0 : has_priorities ? MOST_MASKS : SIZE_MAX;
    u64 count = self->shape.row_count;
    self->ends = memset(resized(NULL, (count + 1) * sizeof(u64)), 0xFF, (count + 1) * sizeof(u64));
    while (self->numbers_wrap < 2 * count)
        self->numbers_wrap = 2 * self->numbers_wrap + 1;
    self->numbers = zeros((self->numbers_wrap + 1) * sizeof(u32));
    for (u64 i = 0; i < count; i++)
        *place_of_number(self, self->shape.rows + i * self->shape.row_words, bank_rank(self, i) >> 32) = i + 1;
    return (PyObject *)self;
}

static void free_with_older(Row *row) {
    for (Row *older; row; row = older) {
        older = row->older;
        free(row);
    }
}

static void rows_dealloc(Rows *self) {
    for (u64 i = 0; self->buckets && i <= self->wrap; i++)
        for (Row *row; (row = self->buckets[i]); free_with_older(row))
            self->buckets[i] = row->next;
    free_with_older(self->defaults);
    while (self->mask_count)
        free(self->masks[--self->mask_count]);
    free(self->masks);
    release_filters(&self->filters);
    free(self->buckets);
    free(self->numbers);
    free(self->ends);
    PyBuffer_Release(&self->ranks);
    PyBuffer_Release(&self->bank);
    Py_TYPE(self)->tp_free(self);
}

bool use_rows(Table *table, Rows *rows, const u64 *revision) {
    const Table *shape = &rows->shape;
    if (table->masked_words != shape->masked_words || table->key_words != shape->key_words ||
        table->data_words != shape->data_words || table->row_count != shape->row_count)
        return PyErr_Format(PyExc_ValueError, "the rows must have the table's shape");
    table->ends = rows->ends;
    table->half_rows = NULL;
    Py_XSETREF(table->written, (Rows *)Py_NewRef(rows));
    table->revision = revision;
    return true;
}

PyTypeObject RowsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tasuki.emulator.engine._native.Rows",
    .tp_basicsize = sizeof(Rows),
    .tp_new = rows_new,
    .tp_dealloc = (destructor)rows_dealloc,
    .tp_methods = (PyMethodDef[]){
        {"apply", (PyCFunction)rows_apply, METH_VARARGS, NULL},
        {"collect", (PyCFunction)rows_collect, METH_VARARGS, NULL},
        {0},
    },
};
