/* The newest bytes of a register log, in a mapped file. ../../node/register_log/ says how it is used.
 *
 * One thread at a time appends, and one at a time takes. Neither waits for the other, and a process that dies
 * leaves no record half appended.
 */
#pragma once
#include "records.h"

/* The buffer begins with this. Both are positions in the log, and the bytes between them are in the ring. */
typedef struct {
    u64 appended, taken;
} RingHead;

enum { RING_HEAD_BYTES = 4096, RING_LENGTH_BYTES = 4 };

/* Needs the GIL. */
bool is_ring(Py_buffer *);
/* Appends the record's length, and the record. False if there is no room. Without a ring it does nothing. */
bool ring_append(Py_buffer *ring, Frame record);
