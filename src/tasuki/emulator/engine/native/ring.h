/* The newest bytes of a register log, in a mapped file. ../../node/register_log/ says how it is used.
 *
 * One thread at a time appends, and one at a time takes. Neither waits for the other, and a process that dies
 * leaves no record half appended.
 */
#pragma once
#include "records.h"

/* The buffer begins with these positions in the log. The bytes from `taken` to `appended` are in the ring.
 * `echo` is set to `appended` just after it, so an `appended` below its echo has been damaged. */
typedef struct {
    u64 appended, taken, echo;
} RingHead;

/* Each record comes after this, little-endian. */
typedef struct __attribute__((packed)) {
    u32 length;
    u64 checksum;
} RecordHead;

enum { RING_HEAD_BYTES = 4096 };

/* Needs the GIL. */
bool is_ring(Py_buffer *);
/* Appends the record's head, and the record. False if there is no room. Without a ring it does nothing. */
bool ring_append(Py_buffer *ring, Frame record);
