/* Renews leases while nothing fails. tasuki.forwarding.leases says what they are, and machine/renewals.py and
 * machine/lease_probes.py are the twins.
 *
 * A probe follows its entry's rule, as a packet would, if all that rule's exits lead to links. A rack takes the
 * whole answer to a probe that was not divided. Every other frame goes to Python, which alone denies a lease.
 *
 * A rack sends a port's probes with a batch of its packets. They then cost no call, and wake no switch.
 */
#include "datapath.h"
#include "outlets.h"

/* As in tasuki.forwarding.leases. */
static const double LEASE_S = 0.8, RESTING_AFTER_S = 2;
static const u64 WHOLE_PROBE = 1ull << 62;
/* A port is probed once in each period. Probes that are due wait so long for a batch. */
static const double PERIOD_S = 0.2, AWAITS_A_BATCH_S = 0.05;
enum { MOST_PARTS = 64, MOST_HOPS = 1024, MOST_UNSENT_BYTES = 4 << 20 };

/* The top bits of a probe's `group` are its lane's *urgency*, which rises by one for each `DELAY_STEP_S` that the lane is
 * behind. It only weighs the nodes on the lane's way: see weight.c. A switch passes the whole field on, and back. */
enum { URGENCY_SHIFT = 13 };
static const double DELAY_STEP_S = 0.35;

/* `LEASE_HEAD` in tasuki.emulator.datapath.frames. A probe's `flag` is `ends_here`, and a reply's `is_granted`. */
typedef struct __attribute__((packed)) {
    u64 generation;
    u16 ingress_tag, group;
    union {
        double sent_s;
        u64 sent_bits;
    };
    u64 weight;
    u16 tag;
    u8 is_reply, flag;
} Head;

/* Converts from the link's byte order to the machine's, or back. */
static Head reordered(Head head) {
    head.generation = htole64(head.generation), head.sent_bits = htole64(head.sent_bits), head.weight = htole64(head.weight);
    head.ingress_tag = htole16(head.ingress_tag), head.group = htole16(head.group), head.tag = htole16(head.tag);
    return head;
}

static Link *writable_link(Datapath *self, i64 number) {
    Link *link = find_link(self, number);
    return link && link->socket >= 0 && !link->has_stopped_sending && link->unsent.used < MOST_UNSENT_BYTES ? link : NULL;
}

/* The frame goes with the link's next write, which is at the end of the round at the latest. */
static void send_ahead(Datapath *self, Link *link, Head head, Frame way_back) {
    if (!link->ahead.used)
        append(&self->links_ahead, &(i64){INDEX_IN(self->links, link)}, sizeof(i64));
    head = reordered(head);
    append(&link->ahead, &(u8){LEASE_FRAME}, 1);
    append(&link->ahead, &(u32){htole32(sizeof head + way_back.length)}, sizeof(u32));
    append(&link->ahead, &head, sizeof head);
    append(&link->ahead, way_back.bytes, way_back.length);
    link->credit.level -= sizeof head + way_back.length;
    link->sent_bytes += FRAME_HEADER_BYTES + sizeof head + way_back.length;
}

/* A quiet neighbour is probed as it would be for packets, and so is fenced if it stays silent. */
void write_ahead(Datapath *self) {
    FOR_EACH(i64, number, self->links_ahead) {
        Link *link = find_link(self, *number);
        if (link->ahead.used)
            usable_credit(self, link);
        if (link->ahead.used)
            write_link(self, link, (Frame){0}, (Frame){0});
    }
    self->links_ahead.used = 0;
}

static bool is_of_generation(Datapath *self, i64 tag, u64 generation) {
    Sender *sender = sender_with_tag(self, tag);
    return sender && sender->generation == generation;
}

/* Switches */

typedef struct {
    Exit *exits[MOST_PARTS];
    size_t count;
} Ways;

static bool add_way(Ways *ways, Exit *exit) {
    for (size_t i = 0; i < ways->count; i++)
        if (ways->exits[i]->outlet == exit->outlet && ways->exits[i]->tag == exit->tag)
            return true;
    return ways->count < MOST_PARTS && (ways->exits[ways->count++] = exit);
}

/* Finds the exits by which a rule's packets come to further segments. False if some of its packets would wait. */
static bool find_ways(Datapath *self, Rule *rule, Ways *ways) {
    for (Exit *first = rule->exits; first < rule->exits + rule->exit_count; first++) {
        if (first->outlet == NO_OUTLET || (first > rule->exits && first[-1].group == first->group))
            continue;
        Exit *exit = first + (first->outlet >= GATE_OUTLETS && first + 1 < rule->exits + rule->exit_count);
        if (!writable_link(self, exit->outlet))
            return false;
        if ((!rule->is_last || exit->group == PASS_PORT) && !add_way(ways, exit))
            return false;
    }
    return true;
}

static bool send_out(Datapath *self, Rule *last, Head head, Frame way_back) {
    FOR_EACH(Exit, exit, last->ways_out)
        if (!writable_link(self, exit->outlet))
            return false;
    head.flag = true;
    FOR_EACH(Exit, exit, last->ways_out) {
        head.tag = exit->tag;
        send_ahead(self, find_link(self, exit->outlet), head, way_back);
    }
    return true;
}

static bool serve_probe(Datapath *self, Link *source, Head head, Frame way_back) {
    const i64 number = INDEX_IN(self->links, source);
    Rule *rule = *find_rule(self->loop, head.tag);
    Ways ways;
    ways.count = 0;
    if (!arrivals_from(rule, number) || !is_of_generation(self, head.tag, head.generation) ||
        way_back.length >= MOST_HOPS * sizeof(u16) || !writable_link(self, number) ||
        (!head.flag && !find_ways(self, rule, &ways)))
        return false;
    u16 links[MOST_HOPS];
    memcpy(links, way_back.bytes, way_back.length);
    links[way_back.length / sizeof(u16)] = htole16(number);
    const Frame longer = {(u8 *)links, way_back.length + sizeof(u16)};
    if (!ways.count && !head.flag && !way_back.length && rule->ways_out.used)
        return send_out(self, rule, head, longer);
    const u64 weight = head.weight;
    for (size_t i = 0; i < ways.count; i++) {
        head.tag = ways.exits[i]->tag;
        head.weight = weight / ways.count + (i < weight % ways.count);
        send_ahead(self, find_link(self, ways.exits[i]->outlet), head, longer);
    }
    if (!ways.count) {
        head.tag = 0, head.is_reply = head.flag = true;
        send_ahead(self, source, head, way_back);
    }
    return true;
}

static bool pass_back(Datapath *self, Head head, Frame way_back) {
    u16 number;
    way_back.length -= sizeof number;
    memcpy(&number, way_back.bytes + way_back.length, sizeof number);
    Link *link = writable_link(self, le16toh(number));
    if (link)
        send_ahead(self, link, head, way_back);
    return link;
}

/* Racks */

/* Returns the link that a lane's packets take when they have a lease, or NULL if Python sees to the lane. */
static Link *link_of_lane(Datapath *self, Rule *rule, size_t group) {
    Exit *exit = group < lane_count(rule) ? find_exit(rule, group) : NULL;
    return exit ? writable_link(self, exit->outlet) : NULL;
}

static bool take_grant(Datapath *self, Head head) {
    Rule *rule = rule_with_tag(self->loop, head.ingress_tag);
    head.group %= 1 << URGENCY_SHIFT;
    if (!head.flag || head.weight != WHOLE_PROBE || !rule || !link_of_lane(self, rule, head.group) ||
        !is_of_generation(self, rule->tag, head.generation))
        return false;
    LaneProbes *lane = &((Renewals *)rule->renewals.buf)->lanes[head.group];
    if (head.sent_s > lane->answered_s && head.sent_s <= lane->probed_s) {
        double *end_s = (double *)rule->lease_ends.buf + head.group, round_trip_s = self->now - head.sent_s;
        *end_s = head.sent_s + fmax(LEASE_S, 2 * fmin(round_trip_s, lane->round_trip_s));
        lane->answered_s = head.sent_s, lane->round_trip_s = round_trip_s;
    }
    return true;
}

bool serve_lease(Datapath *self, Link *link, Frame body) {
    Head head;
    if (body.length < sizeof head || (body.length - sizeof head) % sizeof(u16))
        return false;
    memcpy(&head, body.bytes, sizeof head);
    head = reordered(head);
    note_urgency(head.group >> URGENCY_SHIFT, self->now);
    Frame way_back = from(body, sizeof head);
    if (!head.is_reply)
        return serve_probe(self, link, head, way_back);
    return way_back.length ? pass_back(self, head, way_back) : take_grant(self, head);
}

/* A generation's racks share their periods, so that answers travel together. Other generations have others. */
static double end_of_period(double now, u64 generation) {
    static const double GOLDEN_RATIO = 1.618033988749895;
    return now + PERIOD_S - fmod(now + generation % 1024 * GOLDEN_RATIO * PERIOD_S, PERIOD_S);
}

static u16 urgency_of_lane(Datapath *self, Rule *rule, size_t group) {
    Window *window = window_of(rule, group);
    if (!window)
        return 0;
    review_window(window, &((Renewals *)rule->renewals.buf)->lanes[group], self->now, false);
    return fmin(delay_of_lane(window, self->now, loop_held_packets(self->loop, rule, group)) / DELAY_STEP_S, MOST_URGENCY);
}

static void probe_port(Datapath *self, Rule *rule, u64 generation) {
    Renewals *port = rule->renewals.buf;
    for (size_t group = 0; group < lane_count(rule); group++) {
        Link *link = link_of_lane(self, rule, group);
        if (!link || self->now < port->lanes[group].probed_s + PERIOD_S / 2)
            continue;
        port->lanes[group].probed_s = self->now;
        const u16 lane = group | urgency_of_lane(self, rule, group) << URGENCY_SHIFT;
        Head head = {generation, rule->tag, lane, {self->now}, WHOLE_PROBE, find_exit(rule, group)->tag, false, false};
        send_ahead(self, link, head, (Frame){0});
    }
    rule->renew_at = end_of_period(self->now, generation);
}

/* Returns when a port is next to be probed if no batch comes. */
static double renew_port(Datapath *self, Rule *rule) {
    Renewals *port = rule->renewals.buf;
    Sender *sender = sender_with_tag(self, rule->tag);
    for (size_t group = 0; group < lane_count(rule); group++)
        if (loop_held_packets(self->loop, rule, group))
            port->entered_s = self->now;
    if (!sender || self->now >= port->entered_s + RESTING_AFTER_S)
        return INFINITY;
    if (self->now >= rule->renew_at)
        probe_port(self, rule, sender->generation);
    return rule->renew_at + AWAITS_A_BATCH_S;
}

double leases_due_at(Datapath *self) {
    return self->loop->is_renewal_due ? self->now : self->renew_at;
}

void renew_leases(Datapath *self) {
    if (leases_due_at(self) > self->now)
        return;
    self->loop->is_renewal_due = false;
    self->renew_at = INFINITY;
    for (size_t i = 0; i < BUCKET_COUNT; i++)
        for (Rule *rule = self->loop->buckets[i]; rule; rule = rule->next)
            if (lane_count(rule))
                self->renew_at = fmin(self->renew_at, renew_port(self, rule));
}
