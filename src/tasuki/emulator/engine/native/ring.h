/* The newest bytes of a register log, in a mapped file. ../../node/register_log/ says how it is used.
 *
 * One thread at a time appends, and one at a time takes. Neither waits for the other, and a process that dies
 * leaves no record half appended.
 */
#pragma once
#include "records.h"

/* The buffer begins with these positions in the log. The bytes from `taken` to `appended` are in the ring. */
typedef struct {
    u64 appended, taken;
} RingHead;

/* Each record comes after this, little-endian. */
typedef struct __attribute__((packed)) {
    u32 length;
    u64 checksum;
} RecordHead;

/* The word at `RING_WITNESS_AT` is set to `appended` just after it. It has a page of its own, of any size, so that
 * another file can be mapped there. */
enum { RING_WITNESS_AT = 1 << 16, RING_HEAD_BYTES = 2 * RING_WITNESS_AT };

/* Needs the GIL. */
bool is_ring(Py_buffer *);
/* Appends the record's head, and the record. False if there is no room. Without a ring it does nothing. */
bool ring_append(Py_buffer *ring, Frame record);
