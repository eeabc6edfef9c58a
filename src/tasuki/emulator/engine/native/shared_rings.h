/* Memory through which one direction of a link carries its packets, where both ends are on one machine.
 *
 * A ring only replaces the body of a frame. The socket still carries every frame in order, and for a batch in the ring
 * that frame says where the batch is. So sessions, probes and fences work as they do without rings. What is in a ring
 * when its session ends is lost, as what is in the socket is. A batch that finds no room goes through the socket.
 *
 * The sender makes the ring and offers its file. It uses the ring only once the receiver has mapped it, so a receiver
 * may ignore the offer. A *position* counts bytes from the session's start, and its remainder is a place in the ring.
 * A batch never wraps round. Neither end relies on the other: the receiver checks each batch's bounds, it can write only
 * the header, and the sender keeps what it reads there within what it has given.
 */
#pragma once
#include "records.h"

typedef struct RingHeader RingHeader;

/* `header` is NULL without a ring. The batches from the position `tail` to `given_until` may still be in use, and the
 * next goes at `head`. */
typedef struct {
    RingHeader *header;
    u64 tail, given_until, head, given_bytes;
    u64 gap_end, gap_bytes; /* where `head` last skipped to the next lap between two batches, and how far */
    size_t reach_bytes; /* how far into the ring batches have come since the last trim */
} RingWriter;

typedef struct {
    RingHeader *header;
    u64 tail, taken_bytes;
} RingReader;

/* The body of a frame whose batch is in the ring. Both ends have one byte order. */
typedef struct __attribute__((packed)) {
    u64 position;
    u32 length;
} RingPlace;

/* Returns the file to offer, which the caller closes, or -1. */
int make_ring(RingWriter *);
/* Returns the room for the next batch, which is empty if there is little. */
Buffer room_in_ring(RingWriter *);
/* Gives the receiver the batch that has been written at the start of that room. */
RingPlace give_batch(RingWriter *, size_t length);
/* Returns how much the receiver has yet to take. */
size_t backlog_in_ring(RingWriter *);
/* Gives back the memory that recent batches did not need. Returns whether a later call may give back more. */
bool trim_ring(RingWriter *);
void close_ring_writer(RingWriter *);

/* Maps an offered file, unless it is no ring. */
void accept_ring(RingReader *, int file);
/* False if no batch can be at that place. */
bool find_batch(const RingReader *, RingPlace, Frame *batch);
/* Lets the sender use a batch's room again. */
void finish_batch(RingReader *, RingPlace);
size_t unread_in_ring(const RingReader *);
void close_ring_reader(RingReader *);
