/* Builds the trie of layout.h, from the top down. Each node sorts its rows among its children by counting. */
#include "building.h"

/* A node has one or two children for each row, or up to eight if no row then needs a further node. */
enum { FEWEST_NODE_BITS = 4, MOST_NODE_BITS = 24, BITS_TO_FINISH = 2 };

typedef struct {
    const Table *table;
    Buffer *cells;
    bool has_equal_rows;
} Builder;

/* Some bits of the key, within one word. */
typedef struct {
    u32 position, bits;
} Digit;

static inline u32 *cell(const Builder *self, size_t number) {
    return (u32 *)self->cells->bytes + number;
}

static inline u32 digit_of(const u64 *words, Digit digit) {
    return words[digit.position / 64] >> digit.position % 64 & ((1u << digit.bits) - 1);
}

/* How many of the key's low bits a row ignores. */
static inline u32 ignored_bits(const Table *table, u32 number) {
    const u64 *mask = row_of(table, number);
    u32 word = 0;
    while (word < table->key_words && !mask[word])
        word++;
    return 64 * word + (word < table->key_words ? __builtin_ctzll(mask[word]) : 0);
}

/* Says whether each mask is one run of ones, all from the same top bit, and none is longer than the one before. */
static bool are_prefixes(const Table *table) {
    u32 top = 0, ignored_before = 0;
    for (u32 word = 0; word < table->key_words; word++)
        top = table->rows[word] ? 64 * word + bit_length(table->rows[word]) : top;
    for (u32 number = 0; number < table->row_count; number++) {
        u32 ignored = ignored_bits(table, number);
        for (u32 low = 0; low < 64 * table->key_words; low += 64) {
            u64 below_top = top <= low ? 0 : ~0ull >> (64 - Py_MIN(top - low, 64));
            u64 heeded = ignored >= low + 64 ? 0 : ~0ull << (Py_MAX(ignored, low) - low);
            if (row_of(table, number)[low / 64] != (below_top & heeded) || ignored < ignored_before)
                return false;
        }
        ignored_before = ignored;
    }
    return true;
}

/* Chooses a node's digit, from the highest bit that tells two rows apart. It has no bits if each row encloses the
 * next. Here and below, `rows` are row numbers, the shortest prefix first. */
static Digit choose_digit(const Table *table, const u32 *rows, u32 count) {
    const u64 *longest = row_of(table, rows[count - 1]);
    for (u32 word = table->key_words; word--;) {
        u64 differing = 0, value_at = table->key_words + word;
        for (u32 i = 0; i < count; i++)
            differing |= (row_of(table, rows[i])[value_at] ^ longest[value_at]) & row_of(table, rows[i])[word];
        if (differing) {
            u32 top = bit_length(differing), left = top - __builtin_ctzll(longest[word]);
            u32 usual = Py_MAX(bit_length(count), FEWEST_NODE_BITS);
            u32 bits = Py_MIN(left <= Py_MAX(usual, bit_length(count) + BITS_TO_FINISH) ? left : usual, MOST_NODE_BITS);
            return (Digit){64 * word + top - bits, bits};
        }
    }
    return (Digit){0, 0};
}

/* Notes which row encloses another, and returns the inner one. */
static inline u32 enclose(Builder *self, u32 outer, u32 inner) {
    *cell(self, inner) = outer;
    return inner;
}

/* Gives a row that ends within a node's digit to every child that it covers. */
static void expand(Builder *self, u32 *children, Digit digit, u32 number) {
    const Table *table = self->table;
    u32 *child = children + digit_of(row_of(table, number) + table->key_words, digit), ignored = ignored_bits(table, number);
    self->has_equal_rows |= *child < table->row_count && ignored_bits(table, *child) == ignored;
    enclose(self, *child, number);
    for (u32 left = 1u << (ignored - digit.position); left-- && !self->has_equal_rows && child < children + (1u << digit.bits);)
        *child++ = number;
}

/* Returns a child for these rows, which `outer` encloses. It overwrites `rows`, and as many words of `spare`. */
static u32 build_child(Builder *self, u32 outer, u32 *rows, u32 *spare, u32 count) {
    const Table *table = self->table;
    Digit digit = count > 1 ? choose_digit(table, rows, count) : (Digit){0, 0};
    for (; count && (!digit.bits || ignored_bits(table, *rows) >= digit.position + digit.bits); count--)
        outer = enclose(self, outer, *rows++);
    if (!count)
        return outer;
    u32 node = self->cells->used / sizeof(u32), children = 1u << digit.bits;
    *(u32 *)append_filled(self->cells, 0, (1 + children) * sizeof(u32)) = digit.position << 5 | digit.bits;
    for (u32 i = 0; i < children; i++)
        *cell(self, node + 1 + i) = outer;
    for (; count && ignored_bits(table, *rows) >= digit.position; count--)
        expand(self, cell(self, node + 1), digit, *rows++);
    u32 *ends = memset(resized(NULL, (children + 1) * sizeof(u32)), 0, (children + 1) * sizeof(u32));
    for (u32 i = 0; i < count; i++)
        ends[1 + digit_of(row_of(table, rows[i]) + table->key_words, digit)]++;
    for (u32 i = 0; i < children; i++)
        ends[i + 1] += ends[i];
    for (u32 i = 0; i < count; i++)
        spare[ends[digit_of(row_of(table, rows[i]) + table->key_words, digit)]++] = rows[i];
    for (u32 i = 0, start = 0, fetched = 0; i < children; start = ends[i++]) {
        for (; fetched < Py_MIN(ends[i] + 16, count); fetched++)
            __builtin_prefetch(row_of(table, spare[fetched]));
        u32 child = build_child(self, *cell(self, node + 1 + i), spare + start, rows + start, ends[i] - start);
        *cell(self, node + 1 + i) = child;
    }
    free(ends);
    return INNER | node;
}

/* Refuses rows of one length that need more than one node, since hashing finds those sooner. Also refuses equal
 * rows, of which each would be expanded again. */
bool build_trie(Table *table, Buffer *index) {
    if (!table->key_words || table->key_words > MOST_TRIE_WORDS || !are_prefixes(table))
        return false;
    u32 count = table->row_count, *rows = resized(NULL, 2 * sizeof(u32) * count);
    for (u32 i = 0; i < count; i++)
        rows[i] = count - 1 - i;
    Builder builder = {.table = table, .cells = index};
    u32 least_ignored = ignored_bits(table, 0);
    bool suits = least_ignored != ignored_bits(table, count - 1) || choose_digit(table, rows, count).position == least_ignored;
    if (suits) {
        append_filled(index, 0, (count + 1) * sizeof(u32));
        u32 root = build_child(&builder, count, rows, rows + count, count);
        *cell(&builder, count) = root;
        table->kind = TRIE, table->parts = index->used / sizeof(u32);
    }
    free(rows);
    return suits && !builder.has_equal_rows;
}
