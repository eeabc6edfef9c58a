/* A holder in its steady state. It does what `Holder`, `NodeCopy` and `Gates` of tasuki.forwarding.machine.registers do.
 *
 * No message is parsed. A holder knows the usual next message but for its cells and marks, so it builds that
 * message and compares. Anything else goes to Python.
 */
#include "streams.h"
#include <sys/eventfd.h>

/* MessagePack, in the shortest forms, as Python writes it. */

enum { ARRAY = 0x90, NO = 0xC2, BYTES = 0xC4, DOUBLE = 0xCB, NUMBER = 0xCC, LONG_ARRAY = 0xDC };

/* Of the kinds from `first_kind` on, each has twice as many bytes for the number as the one before. */
static void pack_sized(Buffer *out, u8 first_kind, size_t size, u64 number) {
    for (; size < sizeof number && number >> 8 * size; size *= 2)
        first_kind++;
    append(out, &first_kind, 1);
    append(out, (u8 *)&(u64){htobe64(number)} + sizeof number - size, size);
}

static void pack_byte(Buffer *out, u8 byte) {
    append(out, &byte, 1);
}

static void pack_number(Buffer *out, u64 number) {
    number < 0x80 ? pack_byte(out, number) : pack_sized(out, NUMBER, 1, number);
}

static void pack_array(Buffer *out, size_t count) {
    count < 16 ? pack_byte(out, ARRAY + count) : pack_sized(out, LONG_ARRAY, 2, count);
}

static void pack_bytes(Buffer *out, Buffer bytes) {
    pack_sized(out, BYTES, 1, bytes.used);
    append(out, bytes.bytes, bytes.used);
}

static bool unpack_bytes(Frame *rest, Frame *bytes) {
    if (!rest->length || rest->bytes[0] < BYTES || rest->bytes[0] > BYTES + 2)
        return false;
    size_t start = 1 + (1 << (rest->bytes[0] - BYTES)), length = 0;
    for (size_t at = 1; at < Py_MIN(start, rest->length); at++)
        length = length << 8 | rest->bytes[at];
    if (start + length > rest->length)
        return false;
    *bytes = slice(*rest, start, length);
    *rest = from(*rest, start + length);
    return true;
}

/* Passes over the expected bytes if they come next, and empties their buffer. */
static bool skip(Frame *rest, Buffer *expected) {
    size_t length = expected->used;
    expected->used = 0;
    if (length > rest->length || memcmp(rest->bytes, expected->bytes, length))
        return false;
    *rest = from(*rest, length);
    return true;
}

/* Messages */

static void pack_stamp(Buffer *out, Holder *holder, u64 serial) {
    pack_array(out, 3);
    pack_number(out, holder->generation);
    pack_number(out, holder->round);
    pack_number(out, serial);
}

/* A `CellsUpdate` up to its cells, for the serial after the holder's. */
static void pack_update_head(Buffer *out, Holder *holder, Copy *copy) {
    pack_array(out, 8);
    append(out, copy->name.buf, copy->name.len);
    pack_stamp(out, holder, holder->serial);
    pack_stamp(out, holder, holder->serial + 1);
}

/* A `CellsReceipt` up to its speed. */
static void pack_receipt_head(Buffer *out, Holder *holder, u64 serial) {
    pack_array(out, 2);
    pack_stamp(out, holder, serial);
    pack_byte(out, DOUBLE);
}

static void send_to_partner(Datapath *self, Holder *holder, Buffer message) {
    StreamHead head = {holder->tag, holder->generation, holder->goes_back, .is_receipt = !holder->is_running};
    send_on_stream(self, find_link(self, holder->link), head, contents(message));
}

/* The holder that follows */

/* Reads all updates, and says whether they are the usual next ones. Only if it `applies` them does it change any. */
static bool read_updates(Datapath *self, Holder *holder, Frame rest, bool applies) {
    Buffer *expected = &holder->scratch;
    expected->used = 0;
    pack_array(expected, holder->copies.used / sizeof(Copy));
    FOR_EACH(Copy, copy, holder->copies) {
        Frame cells, marks;
        i64 lag_us = 0;
        pack_update_head(expected, holder, copy);
        if (!skip(&rest, expected) || !unpack_bytes(&rest, &cells))
            return false;
        pack_array(expected, 0); /* no orders */
        if (!skip(&rest, expected) || !unpack_bytes(&rest, &marks))
            return false;
        pack_number(expected, copy->recovered_in);
        pack_byte(expected, NO); /* not fuzzy */
        if (copy->time_position >= 0)
            lag_us = take_boot_time(&copy->cells, &cells);
        if (applies) {
            store_records(&copy->cells, cells, CLEAN);
            shift_times(&copy->cells, cells, copy->time_position, lag_us);
            merge_marks(mark_table(self->loop, copy->mark_table), marks);
        } else if (!records_fit(&copy->cells, cells))
            return false;
    }
    return skip(&rest, expected) && !rest.length;
}

bool take_writes(Datapath *self, Holder *holder, Frame updates) {
    if (!may_send_on_stream(self, find_link(self, holder->link), true) || !read_updates(self, holder, updates, false))
        return false;
    if (!ring_append(&holder->log_ring, updates))
        return false;
    read_updates(self, holder, updates, true);
    pack_receipt_head(&holder->scratch, holder, ++holder->serial);
    append_speed(&holder->scratch, INFINITY);
    send_to_partner(self, holder, holder->scratch);
    return true;
}

/* The holder that runs packets */

/* As in tasuki.forwarding.machine.registers.gates. */
enum { LEAST_LAG_TICKS = 2, MOST_LAG_TICKS = 60 };

static Outlet *gate_of(Datapath *self, Holder *holder) {
    return loop_find_outlet(self->loop, GATE_OUTLETS + holder->number);
}

static void stall(Datapath *self, Holder *holder) {
    holder->is_stalled = true;
    upcall(self, UNSTEADY, holder->number, (Frame){0});
}

/* Returns the size of the changed cells. */
static size_t pack_update(Datapath *self, Holder *holder, Copy *copy, Buffer *out) {
    Buffer *cells = &holder->scratch;
    u64 *changed = copy->changed.buf;
    cells->used = 0;
    if (*changed)
        collect_records(&copy->cells, DIRTY, CLEAN, cells);
    *changed = 0;
    if (cells->used && copy->time_position >= 0)
        append_boot_time(cells);
    pack_update_head(out, holder, copy);
    pack_bytes(out, *cells);
    pack_array(out, 0); /* no orders */
    pack_bytes(out, mark_table(self->loop, copy->mark_table)->highest);
    pack_number(out, copy->recovered_in);
    pack_byte(out, NO); /* not fuzzy */
    return cells->used;
}

static void swap(Buffer *one, Buffer *other) {
    Buffer kept = *one;
    *one = *other;
    *other = kept;
}

/* Moves the packets at the gate into a new lot, which has no updates yet. */
static Lot *add_lot(Datapath *self, Holder *holder) {
    if (holder->lot_count == holder->lots.used / sizeof(Lot))
        append(&holder->lots, &(Lot){0}, sizeof(Lot));
    Lot *lot = (Lot *)holder->lots.bytes + holder->lot_count++;
    lot->updates.used = lot->records.used = lot->origins.used = lot->digests.used = lot->cell_bytes = lot->ticks = 0;
    FOR_EACH(Py_buffer, ring, holder->rings)
        append(&lot->digests, ring->buf, sizeof(u64));
    Outlet *gate = gate_of(self, holder);
    if (gate) {
        swap(&lot->records, &gate->records);
        swap(&lot->origins, &gate->origins);
        loop_clear_outlet(self->loop, gate);
    }
    return lot;
}

static bool awaits_disk(Holder *holder, Lot *lot) {
    return holder->synced.buf && lot->position > __atomic_load_n((u64 *)holder->synced.buf, __ATOMIC_ACQUIRE);
}

static void let_out_synced(Datapath *self, Holder *holder) {
    Lot *lots = (Lot *)holder->lots.bytes;
    for (; holder->syncing_count && !awaits_disk(holder, lots); holder->syncing_count--) {
        Lot oldest = lots[0];
        memmove(lots, lots + 1, --holder->lot_count * sizeof(Lot));
        swap(&oldest.digests, &holder->receipted_digests);
        lots[holder->lot_count] = oldest;
        loop_let_out(self->loop, contents(oldest.records), (Origin *)oldest.origins.bytes);
        self->activity |= MOVED;
    }
}

/* Logs the writes of the lot that has just had its receipt. False, and changes nothing, if the ring is full.
 * A lot that has changed no cell waits only for the lots before it. */
static bool pass_to_the_disk(Datapath *self, Holder *holder) {
    Lot *lot = (Lot *)holder->lots.bytes + holder->syncing_count;
    if (lot->updates.used && !ring_append(&holder->log_ring, contents(lot->updates)))
        return false;
    if (lot->ticks >= LEAST_LAG_TICKS)
        holder->lag_ticks = Py_MAX(holder->lag_ticks, Py_MIN(lot->ticks, MOST_LAG_TICKS));
    RingHead *log = holder->log_ring.buf;
    lot->position = log && (lot->cell_bytes || !lot->updates.used) ? log->appended : 0;
    lot->ticks = 0;
    holder->syncing_count++;
    if (holder->synced.buf && lot->position) /* Even past a stall, since only a sync ends that. */
        eventfd_write(holder->sync_wanted, 1);
    let_out_synced(self, holder);
    return true;
}

static void export(Datapath *self, Holder *holder) {
    bool may_send = holder->is_lone || may_send_on_stream(self, find_link(self, holder->link), false);
    FOR_EACH(Subscriber, each, holder->subscribers)
        may_send &= may_send_on_stream(self, find_link(self, each->link), false);
    if (!may_send)
        return stall(self, holder);
    Lot *lot = add_lot(self, holder);
    pack_array(&lot->updates, holder->copies.used / sizeof(Copy));
    FOR_EACH(Copy, copy, holder->copies)
        lot->cell_bytes += pack_update(self, holder, copy, &lot->updates);
    holder->serial++;
    holder->has_run = false;
    if (!holder->is_lone)
        send_to_partner(self, holder, lot->updates);
    FOR_EACH(Subscriber, each, holder->subscribers) {
        StreamHead head = {each->tag, each->generation, each->goes_back, .is_receipt = false};
        send_on_stream(self, find_link(self, each->link), head, contents(lot->updates));
    }

    Pacing pacing = holder->pacing;
    double overhead_s = (lot->updates.used - lot->cell_bytes) / (pacing.overhead_share * holder->bytes_per_s);
    holder->rests_until = self->now + fmax(pacing.least_rest_s, fmin(overhead_s, pacing.longest_rest_s));
    /* A sync is dear, so it is to serve many packets. A host that sends one at a time would only be slowed down. */
    if (holder->synced.buf && lot->cell_bytes && lot->origins.used > sizeof(Origin))
        holder->rests_until = fmax(holder->rests_until, self->now + *(double *)holder->sync_rest_s.buf);
    size_t backlog_bytes = 0;
    for (Lot *each = (Lot *)holder->lots.bytes + holder->syncing_count; each <= lot; each++)
        backlog_bytes += each->cell_bytes;
    if (holder->is_lone ? !pass_to_the_disk(self, holder) : backlog_bytes > holder->bytes_per_s * pacing.longest_backlog_s)
        stall(self, holder);
}

bool take_receipt(Datapath *self, Holder *holder, Frame receipt) {
    holder->scratch.used = 0;
    size_t awaited = holder->lot_count - holder->syncing_count;
    pack_receipt_head(&holder->scratch, holder, holder->serial - awaited + 1);
    if (!awaited || !skip(&receipt, &holder->scratch) || receipt.length != SPEED_BYTES)
        return false;
    if (!pass_to_the_disk(self, holder))
        return false;
    holder->bytes_per_s = speed_after(find_link(self, holder->link), receipt);
    return true;
}

void release_lots(Holder *holder, size_t first) {
    FOR_EACH(Lot, lot, holder->lots)
        if ((size_t)INDEX_IN(holder->lots, lot) >= first) {
            release(&lot->updates);
            release(&lot->records);
            release(&lot->origins);
            release(&lot->digests);
        }
    release(&holder->scratch);
}

/* All holders */

/* Packets at the gate are exported for once no lot waits. Any other write waits for the next tick. */
static double export_at(Datapath *self, Holder *holder) {
    return holder->has_run && !holder->lot_count && gate_of(self, holder) ? holder->rests_until : INFINITY;
}

static void tick(Datapath *self, Holder *holder) {
    Lot *lots = (Lot *)holder->lots.bytes;
    for (size_t i = 0; i < holder->lot_count; i++)
        lots[i].ticks++;
    holder->lag_ticks -= holder->lag_ticks > 0;
    holder->tick_at = holder->has_run || holder->lot_count || holder->lag_ticks ? self->now + holder->pacing.tick_s : 0;
    size_t syncing = holder->syncing_count;
    if ((syncing && lots[0].ticks >= holder->pacing.most_sync_ticks) ||
        (holder->lot_count > syncing && lots[syncing].ticks >= holder->pacing.most_ticks + 2 * holder->lag_ticks))
        stall(self, holder);
    else if (holder->has_run && holder->rests_until <= self->now)
        export(self, holder);
}

void note_runs(Datapath *self) {
    FOR_EACH(i64, number, self->loop->ran) {
        Holder *holder = find_holder(self, *number);
        if (!holder || !holder->is_running) {
            self->activity |= SEGMENT_RAN;
            continue;
        }
        holder->has_run = true;
        if (!holder->tick_at)
            holder->tick_at = self->now + holder->pacing.tick_s;
    }
    self->loop->ran.used = 0;
}

void serve_holders(Datapath *self) {
    note_runs(self);
    FOR_EACH(Holder, holder, self->holders) {
        let_out_synced(self, holder);
        if (!holder->is_stalled && holder->tick_at && holder->tick_at <= self->now)
            tick(self, holder);
        if (!holder->is_stalled && export_at(self, holder) <= self->now)
            export(self, holder);
    }
}

double holders_due_at(Datapath *self) {
    double at = INFINITY;
    FOR_EACH(Holder, holder, self->holders)
        if (!holder->is_stalled && holder->tick_at)
            at = fmin(at, fmin(holder->tick_at, export_at(self, holder)));
    return at;
}

void shrink_holders(Datapath *self) {
    FOR_EACH(Holder, holder, self->holders)
        release_lots(holder, holder->lot_count);
}
