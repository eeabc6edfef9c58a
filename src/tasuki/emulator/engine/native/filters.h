/* Bit vectors, as in indexes/layout.h, that rows can be added to and taken from one at a time.
 *
 * A row has a *slot*. For each value of some nibbles of the key, a vector has a bit for each slot whose row allows
 * that value. Vectors come in blocks of 512 slots, and the nibbles that most rows care about are tried first.
 */
#pragma once
#include "indexes/layout.h"
#include "records.h"

enum { MOST_NIBBLES = 128, VECTOR_WORDS = 8, BLOCK_SLOTS = 64 * VECTOR_WORDS };

typedef u64 Vector __attribute__((vector_size(VECTOR_WORDS * sizeof(u64)), aligned(8)));

/* No row that has been in a block has a rank above `best_rank`. */
typedef struct {
    u64 best_rank;
    const void *rows[BLOCK_SLOTS];
    Vector taken, allowing[][16];
} Block;

/* `index` is its place in a block, and `cares` counts the rows ever added that rule some value out. */
typedef struct {
    u32 position, index;
    u64 cares;
} Nibble;

typedef struct {
    Nibble *nibbles;
    size_t nibble_count, slot_count;
    Buffer blocks, free_slots;
} Filters;

static inline Block *block_of(const Filters *self, size_t slot) {
    return ((Block **)self->blocks.bytes)[slot / BLOCK_SLOTS];
}

static inline u32 take_slot(Filters *self, const Table *table) {
    if (!self->nibbles) {
        size_t all = 16 * table->key_words, step = (all + MOST_NIBBLES - 1) / MOST_NIBBLES;
        self->nibbles = resized(NULL, (all / step + 1) * sizeof(Nibble));
        for (size_t i = 0; i < all; i += step, self->nibble_count++)
            self->nibbles[self->nibble_count] = (Nibble){4 * i, self->nibble_count, 0};
    }
    if (self->free_slots.used)
        return *(u32 *)(self->free_slots.bytes + (self->free_slots.used -= sizeof(u32)));
    if (self->slot_count % BLOCK_SLOTS == 0) {
        size_t size = sizeof(Block) + self->nibble_count * 16 * sizeof(Vector);
        Block *block = memset(resized(NULL, size), 0, size);
        append(&self->blocks, &block, sizeof block);
    }
    return self->slot_count++;
}

/* Returns the slot of a new row, whose words are as in a bank. The caller fills in the block's `rows` and rank. */
static inline u32 add_to_filters(Filters *self, const Table *table, const u64 *row) {
    u32 slot = take_slot(self, table), word = slot % BLOCK_SLOTS / 64;
    Block *block = block_of(self, slot);
    u64 bit = 1ull << slot % 64;
    block->taken[word] |= bit;
    for (size_t i = 0; i < self->nibble_count; i++) {
        Nibble nibble = self->nibbles[i];
        u32 allowed = allowed_values(table, row, nibble.position);
        for (u32 value = 0; value < 16; value++) {
            Vector *vector = &block->allowing[nibble.index][value];
            (*vector)[word] = allowed >> value & 1 ? (*vector)[word] | bit : (*vector)[word] & ~bit;
        }
        /* A nibble that every row wants to be 0 is above its field, and tells no two keys apart. */
        nibble.cares += allowed != EVERY_VALUE && allowed != 1;
        size_t at = i;
        for (; at && self->nibbles[at - 1].cares < nibble.cares; at--)
            self->nibbles[at] = self->nibbles[at - 1];
        self->nibbles[at] = nibble;
    }
    return slot;
}

static inline void take_from_filters(Filters *self, u32 slot) {
    block_of(self, slot)->taken[slot % BLOCK_SLOTS / 64] &= ~(1ull << slot % 64);
    append(&self->free_slots, &slot, sizeof slot);
}

/* Finds the slots of a block whose rows may match a key. False means that there are none. */
static inline bool filter(const Filters *self, const Block *block, const u64 *key, Vector *left) {
    *left = block->taken;
    for (size_t i = 0; i < self->nibble_count && self->nibbles[i].cares; i++) {
        const Nibble *nibble = &self->nibbles[i];
        *left &= block->allowing[nibble->index][key[nibble->position / 64 * LANES] >> nibble->position % 64 & 15];
        u64 any = 0;
        for (int word = 0; i % 4 == 3 && word < VECTOR_WORDS; word++)
            any |= (*left)[word];
        if (i % 4 == 3 && !any)
            return false;
    }
    return true;
}

static inline void release_filters(Filters *self) {
    for (size_t slot = 0; slot < self->slot_count; slot += BLOCK_SLOTS)
        free(block_of(self, slot));
    release(&self->blocks);
    release(&self->free_slots);
    free(self->nibbles);
}
