/* The steady state of registers: writes, receipts and gates. tasuki.forwarding.machine.registers.offload says
 * what may be served here, and why that is right. Nothing here changes a role, a term or a route.
 *
 *   streams.c           finds whom a frame is for, and passes a relay's frames on
 *   holders.c           exports writes and keeps the gate, or applies writes and sends receipts
 *   stream_methods.c    what Python sees
 */
#pragma once
#include "cells.h"
#include "datapath.h"
#include "ring.h"

/* The start of a STREAM_FRAME, little-endian. The rest is MessagePack, as in tasuki.emulator.datapath.frames. */
typedef struct __attribute__((packed)) {
    u16 tag;
    u64 generation;
    u8 goes_back, is_receipt;
} StreamHead;

/* One direction of one entry. */
typedef struct {
    u64 generation;
    u16 link, tag, next_link, next_tag;
    int goes_back;
} Relay;

typedef struct {
    u64 generation;
    int goes_back;
    u16 link, tag;
} Subscriber;

/* One register of a holder. `time_position` is the bit at which a meter's cell has its time, or else -1. */
typedef struct {
    Py_buffer name, changed;
    Cells cells;
    i64 mark_table, time_position;
    u64 recovered_in;
} Copy;

/* An export that awaits its receipt, and the packets behind it. `digests` has each ring's count at the export.
 * An export that Python has made and logged has no `updates`. After its receipt, a lot waits until the log is
 * synced up to its `position`. */
typedef struct {
    Buffer updates, records, origins, digests;
    size_t cell_bytes;
    u64 position;
    unsigned ticks;
} Lot;

typedef struct {
    double tick_s, least_rest_s, longest_rest_s, overhead_share, longest_backlog_s;
    unsigned most_ticks, most_sync_ticks;
} Pacing;

/* The first `lot_count` lots have consecutive serials, up to `serial`. Of those, the first `syncing_count` have
 * had their receipts. Later lots only keep their memory. */
typedef struct {
    i64 number;
    u16 link, tag;
    int goes_back, is_running; /* `goes_back` is true of what this holder sends. */
    int is_lone;               /* It has no follower but its log, so `link` and `tag` mean nothing. */
    u64 generation, round, serial;
    Buffer copies, subscribers, lots, scratch;
    Buffer rings;             /* A `Py_buffer` for each kind of digest: the word that counts those made. */
    Buffer receipted_digests; /* The `digests` of the last lot that was let out. */
    size_t lot_count, syncing_count;
    Pacing pacing;
    Py_buffer log_ring; /* Its `buf` is NULL if nothing is logged. */
    Py_buffer synced, sync_rest_s; /* These three are of the log's `SyncSignals`. */
    int sync_wanted;               /* If `synced.buf` is NULL, no lot waits for the disk. */
    double bytes_per_s, rests_until, tick_at; /* `tick_at` is 0 while there is nothing to time. */
    unsigned lag_ticks;
    bool has_run;    /* since the last export */
    bool is_stalled; /* The holder has asked Python to reclaim it. */
} Holder;

/* streams.c */
Holder *find_holder(Datapath *, i64 number);
bool may_send_on_stream(Datapath *, Link *, bool is_receipt);
void send_on_stream(Datapath *, Link *, StreamHead, Frame rest);
/* A receipt ends with the speed of the slowest link so far. */
enum { SPEED_BYTES = 8 };
double speed_after(Link *, Frame receipt);
void append_speed(Buffer *, double bytes_per_s);

/* holders.c. The first two return false, and change nothing, for a message that is not the usual next one. */
bool take_writes(Datapath *, Holder *, Frame updates);
bool take_receipt(Datapath *, Holder *, Frame receipt);
void release_lots(Holder *, size_t first);
