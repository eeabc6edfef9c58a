/* Finds whom a frame of writes or a receipt is for, and passes a relay's frames on. */
#include "streams.h"

enum { MOST_UNSENT_BYTES = 4 << 20 };

Holder *find_holder(Datapath *self, i64 number) {
    FOR_EACH(Holder, holder, self->holders)
        if (holder->number == number)
            return holder;
    return NULL;
}

bool is_offloaded(void *datapath, i64 holder) {
    return find_holder(datapath, holder);
}

/* Writes for a link that is short go to Python, which has them take their deployment's turn in the outbox. */
bool may_send_on_stream(Datapath *self, Link *link, bool is_receipt) {
    if (!link || link->socket < 0 || link->has_stopped_sending || link->unsent.used > MOST_UNSENT_BYTES)
        return false;
    usable_credit(self, link);
    return is_receipt || (link->credit.level > 0 && !link->outbox.is_short);
}

/* A failure needs no handling here, as epoll reports the session's end next. */
void send_on_stream(Datapath *self, Link *link, StreamHead head, Frame rest) {
    struct __attribute__((packed)) {
        u8 kind;
        u32 length;
        StreamHead head;
    } start = {STREAM_FRAME, htole32(sizeof head + rest.length), head};
    start.head.tag = htole16(head.tag);
    start.head.generation = htole64(head.generation);
    if (queue_behind_messages(self, link, head.generation, (Frame){(u8 *)&start, sizeof start}, rest))
        return;
    link->credit.level -= sizeof head + rest.length;
    write_link(self, link, (Frame){(u8 *)&start, sizeof start}, rest);
}

typedef union {
    double bytes_per_s;
    u64 bits;
} Speed;

double speed_after(Link *link, Frame receipt) {
    Speed speed;
    memcpy(&speed, receipt.bytes + receipt.length - SPEED_BYTES, SPEED_BYTES);
    speed.bits = be64toh(speed.bits);
    return fmin(speed.bytes_per_s, link->credit.per_s);
}

void append_speed(Buffer *out, double bytes_per_s) {
    append(out, &(u64){htobe64((Speed){bytes_per_s}.bits)}, SPEED_BYTES);
}

static bool pass_on(Datapath *self, Relay *relay, StreamHead head, Frame rest) {
    Link *next = find_link(self, relay->next_link);
    if (!may_send_on_stream(self, next, head.is_receipt))
        return false;
    Buffer receipt = {0};
    if (head.is_receipt) {
        append(&receipt, rest.bytes, rest.length - SPEED_BYTES);
        append_speed(&receipt, speed_after(find_link(self, relay->link), rest));
    }
    head.tag = relay->next_tag;
    send_on_stream(self, next, head, head.is_receipt ? contents(receipt) : rest);
    release(&receipt);
    return true;
}

bool serve_stream(Datapath *self, Link *link, Frame body) {
    StreamHead head;
    if (body.length < sizeof head + SPEED_BYTES)
        return false;
    memcpy(&head, body.bytes, sizeof head);
    head.tag = le16toh(head.tag);
    head.generation = le64toh(head.generation);
    Frame rest = from(body, sizeof head);
    i64 number = INDEX_IN(self->links, link);
    FOR_EACH(Relay, relay, self->relays)
        if (relay->link == number && relay->tag == head.tag && relay->generation == head.generation &&
            relay->goes_back == head.goes_back)
            return pass_on(self, relay, head, rest);
    FOR_EACH(Holder, holder, self->holders)
        if (!holder->is_lone && holder->link == number && holder->tag == head.tag &&
            holder->generation == head.generation && holder->goes_back == !head.goes_back &&
            holder->is_running == head.is_receipt)
            return head.is_receipt ? take_receipt(self, holder, rest) : take_writes(self, holder, rest);
    return false;
}
