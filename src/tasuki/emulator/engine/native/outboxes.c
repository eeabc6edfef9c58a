/* Keeps what a link cannot take yet, in a queue for each deployment, and chooses what goes next. */
#include "datapath.h"

/* As in tasuki.forwarding.packets and .machine.outbox. */
enum { PIECE_BYTES = 16 << 10, LARGEST_PIECE_BYTES = 256 << 10, ITEM_BYTES = 256, PASSED_FROM_BYTES = PIECE_BYTES };
static const double PIECE_S = 0.001;

Sender *find_sender(Datapath *self, u64 generation) {
    FOR_EACH(Sender, sender, self->senders)
        if (sender->generation == generation)
            return sender;
    return NULL;
}

Sender *sender_with_tag(Datapath *self, unsigned tag) {
    FOR_EACH(Sender, sender, self->senders)
        if (tag - sender->first_tag < sender->tag_count)
            return sender;
    return NULL;
}

/* Pages that no tag touches cost nothing. */
Unsent *unsent_of(Datapath *self, u16 tag) {
    if (!self->unsent && !(self->unsent = calloc(1 << 16, sizeof(Unsent))))
        abort();
    return self->unsent + tag;
}

static DeploymentQueue *find_queue(Outbox *outbox, i64 deployment) {
    FOR_EACH(DeploymentQueue, queue, outbox->queues)
        if (queue->deployment == deployment)
            return queue;
    return NULL;
}

/* An item has joined a queue, or with a `sign` of -1 has left it. */
static void count_in(Datapath *self, Outbox *outbox, DeploymentQueue *queue, Item *item, int sign) {
    queue->size_bytes += sign * (item->charged_bytes + ITEM_BYTES);
    outbox->size_bytes += sign * (item->charged_bytes + ITEM_BYTES);
    outbox->count += sign;
    if (!is_piece(item))
        return;
    queue->packet_bytes += sign * item->body.length;
    outbox->packet_bytes += sign * item->body.length;
    Unsent *unsent = unsent_of(self, ((Origin *)item->origins.bytes)->tag);
    unsent->pieces += sign;
    if (unsent->is_awaited && !unsent->pieces) {
        unsent->is_awaited = false;
        self->has_sent_awaited = true;
    }
}

/* Putting */

static Item *new_item(size_t origin_bytes, size_t body_bytes) {
    Item *item = resized(NULL, sizeof *item + origin_bytes + body_bytes);
    *item = (Item){.origins = {(u8 *)(item + 1), origin_bytes}, .body = {(u8 *)(item + 1) + origin_bytes, body_bytes}};
    return item;
}

static DeploymentQueue *open_queue(Datapath *self, Link *link, i64 deployment, Sender *sender) {
    Outbox *outbox = &link->outbox;
    i64 number = INDEX_IN(self->links, link);
    if (!outbox->queues.used) {
        outbox->since = self->now;
        outbox->look_at = link->socket < 0 ? self->now : self->now + LOOK_EVERY_S;
        append(&outbox->queues, &(DeploymentQueue){0}, sizeof(DeploymentQueue));
        append(&self->waiting_links, &number, sizeof number);
    }
    if (!find_queue(outbox, deployment))
        append(&outbox->queues, &(DeploymentQueue){.deployment = deployment}, sizeof(DeploymentQueue));
    DeploymentQueue *queue = find_queue(outbox, deployment);
    queue->turn = Py_MAX(queue->turn, outbox->turn);
    Buffer reservations = sender ? sender->reservations : (Buffer){0};
    FOR_EACH(Reservation, reserved, reservations)
        for (int part = 0; part < SHARE_PARTS && reserved->link == number; part++)
            queue->share[part] = fmax(queue->share[part], reserved->bytes_per_s[part] / link->credit.per_s);
    return queue;
}

/* With no `previous` item, it goes first. */
static void insert(Datapath *self, Outbox *outbox, DeploymentQueue *queue, Item *previous, Item *item) {
    item->previous = previous;
    item->next = previous ? previous->next : queue->first;
    *(previous ? &previous->next : &queue->first) = item;
    *(item->next ? &item->next->previous : &queue->last) = item;
    if (item->lane != PASSABLE)
        queue->last_not_passable = item;
    count_in(self, outbox, queue, item, 1);
}

void queue_packets(Datapath *self, Link *link, Frame records, Frame origins) {
    double most_bytes = fmin(fmax(link->credit.per_s * PIECE_S, PIECE_BYTES), LARGEST_PIECE_BYTES);
    Division division = measure_pieces(records, origins, most_bytes);
    FOR_EACH(Piece, piece, division.pieces) {
        Item *item = new_item(piece->origins.room, piece->records.room);
        item->charged_bytes = item->body.length;
        piece->origins.bytes = (u8 *)item->origins.bytes;
        piece->records.bytes = (u8 *)item->body.bytes;
    }
    fill_pieces(&division, records, origins);
    FOR_EACH(Piece, piece, division.pieces) {
        Sender *sender = sender_with_tag(self, piece->place >> 16);
        DeploymentQueue *queue = open_queue(self, link, sender ? sender->deployment : 0, sender);
        insert(self, &link->outbox, queue, queue->last, (Item *)piece->origins.bytes - 1);
    }
    release_division(&division);
}

bool queue_outlet(void *datapath, Outlet *outlet) {
    Link *link = find_link(datapath, outlet->number);
    if (link)
        queue_packets(datapath, link, contents(outlet->records), contents(outlet->origins));
    return link;
}

static Item *new_message(u64 generation, Frame head, Frame rest, size_t charged_bytes, Lane lane) {
    Item *item = new_item(0, head.length + rest.length);
    item->generation = generation;
    item->charged_bytes = charged_bytes;
    item->lane = lane;
    memcpy((u8 *)item->body.bytes, head.bytes, head.length);
    if (rest.length)
        memcpy((u8 *)item->body.bytes + head.length, rest.bytes, rest.length);
    return item;
}

/* Returns the deployment in whose queue a generation has messages, or 0. */
static i64 deployment_with_messages(Outbox *outbox, u64 generation) {
    FOR_EACH(DeploymentQueue, queue, outbox->queues)
        for (Item *item = queue->deployment ? queue->last : NULL; item; item = item->previous)
            if (item->generation == generation)
                return queue->deployment;
    return 0;
}

void queue_message(Datapath *self, Link *link, i64 deployment, u64 generation, Frame frame, size_t charged_bytes,
                   Lane lane) {
    if (!deployment && generation)
        deployment = deployment_with_messages(&link->outbox, generation);
    DeploymentQueue *queue = open_queue(self, link, deployment, find_sender(self, generation));
    Item *previous = lane == EXPRESS && queue->packet_bytes >= PASSED_FROM_BYTES ? queue->last_not_passable : queue->last;
    insert(self, &link->outbox, queue, previous, new_message(generation, frame, (Frame){0}, charged_bytes, lane));
}

/* Steady writes and receipts pass even a short queue, but no ordinary message of their deployment or of none.
 * Returns false, and queues nothing, if no message is in the way. */
bool queue_behind_messages(Datapath *self, Link *link, u64 generation, Frame head, Frame rest) {
    Outbox *outbox = &link->outbox;
    if (!outbox->count)
        return false;
    Sender *sender = find_sender(self, generation);
    i64 deployment = sender ? sender->deployment : 0;
    DeploymentQueue *queue = find_queue(outbox, deployment);
    if (!(queue && queue->last_not_passable) && !find_queue(outbox, 0)->last_not_passable)
        return false;
    queue = open_queue(self, link, deployment, sender);
    insert(self, outbox, queue, queue->last_not_passable, new_message(generation, head, rest, 0, EXPRESS));
    return true;
}

/* Taking. The caller frees an item, and calls `tidy_outbox` when it has taken all that it wants. */

static Item *take_out(Datapath *self, Outbox *outbox, DeploymentQueue *queue, Item *item) {
    *(item->previous ? &item->previous->next : &queue->first) = item->next;
    *(item->next ? &item->next->previous : &queue->last) = item->previous;
    if (item == queue->last_not_passable) /* A message leaves only from the front. */
        queue->last_not_passable = NULL;
    count_in(self, outbox, queue, item, -1);
    return item;
}

/* Returns the part of its share by which a queue is owed bytes, or SHARE_PARTS. */
static int part_owed(DeploymentQueue *queue) {
    int part = 0;
    while (part < SHARE_PARTS && !(queue->share[part] && queue->owed_bytes[part] >= 0))
        part++;
    return part;
}

static bool goes_before(DeploymentQueue *one, DeploymentQueue *other) {
    return part_owed(one) != part_owed(other) ? part_owed(one) < part_owed(other) : one->turn < other->turn;
}

static void charge(Outbox *outbox, DeploymentQueue *queue, size_t size_bytes) {
    if (part_owed(queue) < SHARE_PARTS)
        queue->owed_bytes[part_owed(queue)] -= size_bytes;
    else {
        outbox->turn = queue->turn;
        queue->turn += size_bytes;
    }
    FOR_EACH(DeploymentQueue, each, outbox->queues)
        for (int part = 0; part < SHARE_PARTS; part++) {
            double earned_bytes = each->owed_bytes[part] + each->share[part] * size_bytes;
            each->owed_bytes[part] = fmin(earned_bytes, each->size_bytes + PIECE_BYTES);
        }
}

Item *take_next(Datapath *self, Outbox *outbox, bool has_credit, bool may_send_packets) {
    DeploymentQueue *best = NULL;
    FOR_EACH(DeploymentQueue, queue, outbox->queues) {
        if (queue->first && !queue->first->charged_bytes)
            return take_out(self, outbox, queue, queue->first);
        bool is_ready = queue->first && has_credit && (may_send_packets || !is_piece(queue->first));
        if (is_ready && (!best || goes_before(queue, best)))
            best = queue;
    }
    Item *item = best ? take_out(self, outbox, best, best->first) : NULL;
    if (item)
        charge(outbox, best, item->charged_bytes);
    return item;
}

Item *take_oldest(Datapath *self, Outbox *outbox) {
    FOR_EACH(DeploymentQueue, queue, outbox->queues)
        if (queue->first)
            return take_out(self, outbox, queue, queue->first);
    return NULL;
}

/* Returns the longest queue's newest piece, or NULL if that queue has only messages. */
Item *take_newest_piece(Datapath *self, Outbox *outbox) {
    DeploymentQueue *longest = NULL;
    FOR_EACH(DeploymentQueue, queue, outbox->queues)
        if (!longest || queue->size_bytes > longest->size_bytes)
            longest = queue;
    for (Item *item = longest ? longest->last : NULL; item; item = item->previous)
        if (is_piece(item))
            return take_out(self, outbox, longest, item);
    return NULL;
}

void tidy_outbox(Datapath *self, Link *link) {
    if (link->outbox.count)
        return;
    release(&link->outbox.queues);
    link->outbox = (Outbox){0};
    FOR_EACH(i64, number, self->waiting_links)
        if (*number == INDEX_IN(self->links, link))
            return remove_item(&self->waiting_links, number, sizeof *number);
}

void free_outboxes(Datapath *self) {
    FOR_EACH(Link, link, self->links) {
        while (link->outbox.count)
            free(take_oldest(self, &link->outbox));
        tidy_outbox(self, link);
    }
    FOR_EACH(Sender, sender, self->senders)
        release(&sender->reservations);
    release(&self->senders);
    release(&self->waiting_links);
    free(self->unsent);
}
