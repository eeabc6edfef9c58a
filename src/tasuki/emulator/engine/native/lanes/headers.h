/* TAKE and PUT for many lanes at once, where each moves the same whole bytes and is far from the end of its buffer.
 * Any other lane is left to `operate`. */
#pragma once
#include "vectors.h"

enum { MOST_HEADER_BYTES = 256 };

/* Returns the length that the first lane moves, or 0 if it is not for these functions. */
static inline u64 usual_bits(const Run *run, Instruction in, u32 lanes) {
    u64 bits = are_many(lanes) ? run->slots[in.b][__builtin_ctz(lanes)] : 0;
    return bits % 8 || bits > 8 * MOST_HEADER_BYTES ? 0 : bits;
}

static void take_headers(Run *run, Instruction in, u32 lanes) {
    static const u8 nothing[MOST_HEADER_BYTES];
    u64 bits = usual_bits(run, in, lanes);
    u32 usual = 0;
    Slot starts;
    if (bits)
        EVERY_PART {
            Words position = PART(run->slots[in.a]);
            Mask fits = mask_of(lanes >> part * WORDS) & equal((PART(run->slots[in.b]) ^ bits) | position % 8, spread(0)) &
                        ~less(PART(run->frame_bytes), position / 8 + (bits + 63) / 64 * 8);
            PART(starts) = choose(fits, PART(run->frames) + position / 8, spread((u64)nothing));
            usual |= bits_of(fits) << part * WORDS;
        }
    for (u64 done = 0; done < bits; done += 64)
        EVERY_PART {
            Words words = {0};
            for (u32 i = 0; i < WORDS; i++)
                words[i] = load_big_endian((const u8 *)starts[part * WORDS + i] + done / 8);
            write_part(run->slots[(u16)(in.d + done / 64)], part, usual, words & leading_bits(-1, bits - done));
        }
    if (lanes != usual)
        operate(run, in, lanes & ~usual);
}

static void put_headers(Run *run, Instruction in, u32 lanes) {
    u8 nowhere[MOST_HEADER_BYTES];
    u64 bits = usual_bits(run, in, lanes);
    u32 usual = 0;
    Slot starts;
    if (bits)
        EVERY_PART {
            Words used = PART(run->output_bits);
            Mask fits = mask_of(lanes >> part * WORDS) & equal((PART(run->slots[in.b]) ^ bits) | used % 8, spread(0)) &
                        less(used / 8, spread(MAX_OUTPUT_BYTES - MOST_HEADER_BYTES));
            PART(starts) = choose(fits, PART(run->outputs) + used / 8, spread((u64)nowhere));
            PART(run->output_bits) = choose(fits, used + bits, used);
            usual |= bits_of(fits) << part * WORDS;
        }
    for (u64 done = 0; done < bits; done += 64) {
        const u64 *words = run->slots[(u16)(in.a + done / 64)];
        _Pragma("GCC unroll 16") for (u32 lane = 0; lane < LANES; lane++)
            store_big_endian((u8 *)starts[lane] + done / 8, words[lane]);
    }
    if (lanes != usual)
        operate(run, in, lanes & ~usual);
}
