/* The processor's vectors. The files of this folder are compiled three times, for vectors of 2, 4 and 8 `WORDS`.
 *
 * A slot is `PARTS` vectors. A `Mask` has a truth for each word of a vector, and takes the operators &, | and ~.
 */
#pragma once
#include "../machine.h"

enum { PARTS = LANES / WORDS };
typedef u64 Words __attribute__((vector_size(8 * WORDS), aligned(8), may_alias));
typedef int64_t SignedWords __attribute__((vector_size(8 * WORDS)));
typedef u32 HalfWords __attribute__((vector_size(8 * WORDS), aligned(4), may_alias));

#define EVERY_PART _Pragma("GCC unroll 8") for (u32 part = 0; part < PARTS; part++)
#define PART(slot) ((Words *)(slot))[part]

/* For a function whose callers pass constants, so that each gets a copy without the loops and tests on them. */
#define SPECIALISED static inline __attribute__((always_inline))

static inline Words spread(u64 word) { return (Words){0} + word; }

#if WORDS == 8
#include <immintrin.h>
typedef __mmask8 Mask;
static inline Mask equal(Words a, Words b) { return _mm512_cmpeq_epu64_mask((__m512i)a, (__m512i)b); }
static inline Mask less(Words a, Words b) { return _mm512_cmplt_epu64_mask((__m512i)a, (__m512i)b); }
static inline Words choose(Mask mask, Words then, Words otherwise) {
    return (Words)_mm512_mask_blend_epi64(mask, (__m512i)otherwise, (__m512i)then);
}
static inline Mask mask_of(u32 bits) { return bits; }
static inline u32 bits_of(Mask mask) { return mask; }
static inline u32 zero_halves(HalfWords a) { return _mm512_testn_epi32_mask((__m512i)a, (__m512i)a); }
#else
typedef SignedWords Mask;
static inline Mask equal(Words a, Words b) { return a == b; }
static inline Mask less(Words a, Words b) { return a < b; }
#endif

#if WORDS == 4
#include <immintrin.h>
static inline Words choose(Mask mask, Words then, Words otherwise) {
    return (Words)_mm256_blendv_pd((__m256d)otherwise, (__m256d)then, (__m256d)mask);
}
static inline Mask mask_of(u32 bits) { return (spread(~bits) & (Words){1, 2, 4, 8}) == 0; }
static inline u32 bits_of(Mask mask) { return _mm256_movemask_pd((__m256d)mask); }
static inline u32 zero_halves(HalfWords a) { return _mm256_movemask_ps((__m256)(a == 0)); }
#elif WORDS == 2
static inline Words choose(Mask mask, Words then, Words otherwise) { return otherwise ^ ((otherwise ^ then) & (Words)mask); }
static inline Mask mask_of(u32 bits) { return -(Mask){bits & 1, bits >> 1 & 1}; }
static inline u32 bits_of(Mask mask) { return (mask[0] & 1) | (mask[1] & 2); }
static inline u32 zero_halves(HalfWords a) { return (a[0] == 0) | (a[1] == 0) << 1 | (a[2] == 0) << 2 | (a[3] == 0) << 3; }
#endif

static inline HalfWords choose_where_equal(HalfWords a, u32 b, u32 then, HalfWords otherwise) {
#if WORDS == 4
    return (HalfWords)_mm256_blendv_ps((__m256)otherwise, (__m256)((HalfWords){0} + then), (__m256)(a == b));
#else
    HalfWords are_equal = (HalfWords)(a == b);
    return (are_equal & then) | (~are_equal & otherwise);
#endif
}

/* Writes one part of a slot, but only in these lanes. */
static inline void write_part(u64 *slot, u32 part, u32 lanes, Words words) {
    PART(slot) = choose(mask_of(lanes >> part * WORDS), words, PART(slot));
}

/* With fewer lanes in use than this, it is quicker to move their bytes one lane at a time. */
static inline bool are_many(u32 lanes) { return __builtin_popcount(lanes) >= 4; }
