/* Sends outlets and outboxes over their links, within trust and credit. What cannot go yet stays in the outbox.
 *
 * So a backlog costs each packet two more copies, and Python only a look at its size a dozen times a second.
 */
#include "datapath.h"
#include <sys/socket.h>

/* A real link needs no lengths, so they take no credit. */
enum { LENGTH_BYTES = 2 };
/* A little is written at a time, so that a backlog stays where it can still be shed or take a backup.
 * One round sends only so much, so that the node goes on reading its links. */
enum { GATHERED_BYTES = 256 << 10, ROUND_BYTES = 4 << 20 };
static const double SHORTEST_WAIT_S = 0.001;

/* A ring is one queue for all tenants, and for their leases too. So excess stays out of one that has this many packets,
 * which a rack takes a tenth of a second to deliver. */
enum { CROWDED_RING_PACKETS = 32 << 10 };

double spare_bytes(Link *link) {
    if (link->sent_packet_bytes && backlog_in_ring(&link->ring_out) > CROWDED_RING_PACKETS * link->sent_packet_bytes)
        return 0;
    return Py_MIN(link->credit.level, link->credit.depth) - link->reserve_bytes;
}

/* Drops the newest packets beyond their demand, until the rest leave the link's reserve untouched. */
static void shed_excess(Datapath *self, Link *link, Outlet *outlet) {
    double room_bytes = spare_bytes(link) - link->outbox.packet_bytes - (outlet->records.used - outlet->excess_bytes);
    if (room_bytes >= outlet->excess_bytes)
        return;
    Frame rest = contents(outlet->records), packet;
    Origin *origins = (Origin *)outlet->origins.bytes, *kept_origins = origins;
    Buffer shed = {0};
    outlet->records.used = outlet->excess_bytes = 0;
    for (u16 tag; next_record(&rest, &tag, &packet); origins++) {
        size_t size = RECORD_HEADER_BYTES + packet.length;
        if (tag & EXCESS && (room_bytes -= size) < 0) {
            append(&shed, origins, sizeof *origins);
            continue;
        }
        memmove(outlet->records.bytes + outlet->records.used, packet.bytes - RECORD_HEADER_BYTES, size);
        outlet->records.used += size;
        outlet->excess_bytes += tag & EXCESS ? size : 0;
        *kept_origins++ = *origins;
    }
    outlet->origins.used -= shed.used;
    upcall(self, SHED, INDEX_IN(self->links, link), contents(shed));
    release(&shed);
}

static double length_bytes(Frame origins) {
    return origins.length / sizeof(Origin) * LENGTH_BYTES;
}

/* Returns the records as the link carries them, which must then be written. They last until the next call. */
static Frame prepare_packets(Datapath *self, Link *link, Frame records, Frame origins) {
    Frame marked = loop_with_markers(self->loop, INDEX_IN(self->links, link), records, origins);
    link->credit.level -= marked.length - length_bytes(origins);
    link->sent_bytes += marked.length;
    return marked;
}

/* After a failure the session takes nothing more, and epoll reports its end. */
static bool write_or_stop(Datapath *self, Link *link, Frame bytes, bool are_packets) {
    bool has_gone = are_packets ? write_packets(self, link, bytes) : write_link(self, link, bytes, (Frame){0});
    if (has_gone && are_packets && link->tapped)
        upcall(self, SENT, INDEX_IN(self->links, link), bytes);
    if (!has_gone) {
        shutdown(link->socket, SHUT_RDWR);
        link->has_stopped_sending = true;
    }
    return has_gone;
}

static bool may_write(Link *link) {
    return link->socket >= 0 && !link->has_stopped_sending && !link->unsent.used;
}

void send_outlet(Datapath *self, Link *link, Outlet *outlet) {
    double usable_bytes = usable_credit(self, link);
    if (outlet->excess_bytes)
        shed_excess(self, link, outlet);
    Frame records = contents(outlet->records), origins = contents(outlet->origins);
    if (!records.length)
        return;
    note_size(&link->sent_packet_bytes, records);
    bool may_go = may_write(link) && !link->outbox.count && usable_bytes >= records.length - length_bytes(origins);
    if (!may_go || !write_or_stop(self, link, prepare_packets(self, link, records, origins), true))
        queue_packets(self, link, records, origins);
}

/* Outboxes */

static void write_gathered(Datapath *self, Link *link, bool are_packets) {
    if (self->gathered.used)
        write_or_stop(self, link, contents(self->gathered), are_packets);
    self->gathered.used = 0;
}

static Frame prepare_message(Link *link, Frame frame) {
    link->credit.level -= frame.length - FRAME_HEADER_BYTES;
    link->sent_bytes += frame.length;
    return frame;
}

static void send_outbox(Datapath *self, Link *link) {
    Outbox *outbox = &link->outbox;
    bool is_trusted = link->socket >= 0 && !link->has_stopped_sending && usable_credit(self, link) > 0;
    bool has_gathered_packets = false;
    u64 enough_bytes = link->sent_bytes + ROUND_BYTES;
    Item *item;
    while (may_write(link) && link->sent_bytes < enough_bytes &&
           (item = take_next(self, outbox, link->credit.level > 0, is_trusted))) {
        bool are_packets = is_piece(item);
        Frame bytes = are_packets ? prepare_packets(self, link, item->body, item->origins) : prepare_message(link, item->body);
        if (are_packets != has_gathered_packets || self->gathered.used + bytes.length > GATHERED_BYTES)
            write_gathered(self, link, has_gathered_packets);
        has_gathered_packets = are_packets;
        if (bytes.length > GATHERED_BYTES / 2 && !self->gathered.used)
            write_or_stop(self, link, bytes, are_packets);
        else
            append(&self->gathered, bytes.bytes, bytes.length);
        free(item);
    }
    write_gathered(self, link, has_gathered_packets);
    link->waiting = outbox->count && link->socket >= 0;
    outbox->is_short = link->credit.level <= 0;
    double wait_s = outbox->is_short ? fmax((1 - link->credit.level) / link->credit.per_s, SHORTEST_WAIT_S) : 0;
    bool awaits_an_event = !may_write(link) || (!outbox->is_short && link->sent_bytes < enough_bytes);
    outbox->due_at = awaits_an_event ? INFINITY : self->now + wait_s;
    tidy_outbox(self, link);
}

void send_outboxes(Datapath *self) {
    for (size_t i = self->waiting_links.used / sizeof(i64); i--;)
        send_outbox(self, find_link(self, ((i64 *)self->waiting_links.bytes)[i]));
}

/* Python dials a link that has no session, limits the senders of a long queue, and closes an entry that has sent all. */
void show_outboxes_to_python(Datapath *self) {
    self->wants_python |= self->has_sent_awaited;
    FOR_EACH(i64, number, self->waiting_links) {
        Outbox *outbox = &find_link(self, *number)->outbox;
        if (outbox->look_at <= self->now) {
            outbox->look_at = self->now + LOOK_EVERY_S;
            self->wants_python = true;
        }
    }
}

double outboxes_due_at(Datapath *self) {
    double at = INFINITY;
    FOR_EACH(i64, number, self->waiting_links) {
        Outbox *outbox = &find_link(self, *number)->outbox;
        at = fmin(at, fmin(outbox->due_at, outbox->look_at));
    }
    return at;
}
