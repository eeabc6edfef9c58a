/* Takes packets from hosts, and holds those whose lane has no lease or a full window.
 * tasuki.forwarding.lane_holds is the twin, but for the windows, which only the datapath has. */
#include "outlets.h"
#include <math.h>

enum { ETHERNET_HEADER_BYTES = 14, STRAYS_OUTLET = SAMPLES_OUTLET + 4, STRAY_OVERHEAD_BYTES = 256 };
/* As in tasuki.forwarding.room. */
enum { MOST_BUFFERED_BYTES = 128 << 20, TURN_BYTES = 2 << 20 };

/* Holds */

static LaneHold *find_hold(Loop *self, i64 key, i64 group) {
    FOR_EACH(LaneHold, hold, self->holds)
        if (hold->key == key && hold->group == group)
            return hold;
    return NULL;
}

u64 loop_held_packets(Loop *self, Rule *rule, size_t group) {
    LaneHold *hold = find_hold(self, rule->key, group);
    return hold ? held_packets(hold) : 0;
}

static inline bool needs_a_lease(Rule *rule, Exit *exit) {
    return exit && (u64)exit->outlet < LINK_OUTLETS && (u64)exit->group < rule->lease_ends.len / sizeof(double);
}

static inline bool has_a_lease(Loop *self, Rule *rule, Exit *exit) {
    return ((double *)rule->lease_ends.buf)[exit->group] > self->now_s;
}

static inline LaneProbes *probes_of(Rule *rule, size_t group) {
    return &((Renewals *)rule->renewals.buf)->lanes[group];
}

/* Returns the lane's window, up to date, or NULL if it has none. */
static inline Window *reviewed_window(Loop *self, Rule *rule, size_t group, LaneHold *hold) {
    Window *window = window_of(rule, group);
    if (window)
        review_window(window, probes_of(rule, group), self->now_s, hold);
    return window;
}

static bool has_room(Loop *self, Rule *rule, i64 size_bytes) {
    i64 of_other_tenants = 0, of_other_ports = 0;
    FOR_EACH(LaneHold, hold, self->holds) {
        if (hold->key == rule->key)
            size_bytes += held_records(hold).length;
        else if (hold->tenant == rule->tenant)
            of_other_ports += held_records(hold).length;
        else
            of_other_tenants += held_records(hold).length;
    }
    const i64 for_tenant = ((i64)MOST_BUFFERED_BYTES * 25 / 16 - of_other_tenants) * 4 / 5;
    return size_bytes <= (for_tenant - of_other_ports) * 4 / 5;
}

static bool has_a_way(Loop *self, Rule *rule, Exit *exit) {
    Window *window = window_of(rule, exit->group);
    return window && (has_a_lease(self, rule, exit) || has_a_slow_way(window, self->now_s));
}

/* For a packet that would be held. One that finds no room is lost for lack of a path only if its lane has no sign of one. */
static bool must_shed(Loop *self, Rule *rule, Exit *exit, LaneHold *hold, Frame frame, u16 excess) {
    Window *window = window_of(rule, exit->group);
    if (!window)
        return false;
    const bool is_granted = has_a_lease(self, rule, exit);
    if (hold && is_ample_backlog(window, self->now_s, held_packets(hold)) && (window->is_overloaded || (is_granted && excess)))
        return true;
    return has_a_way(self, rule, exit) && !has_room(self, rule, RECORD_HEADER_BYTES + frame.length);
}

/* With no room, a lane that has a way sheds its hosts' packets. So only a backlog gets here, which is in memory already. */
static void hold_packet(Loop *self, Rule *rule, Exit *exit, Frame frame, Label label) {
    if (!has_room(self, rule, RECORD_HEADER_BYTES + frame.length) && !has_a_way(self, rule, exit))
        return count(self, rule, NO_PATH);
    if (!find_hold(self, rule->key, exit->group))
        append(&self->holds, &(LaneHold){.key = rule->key, .tag = rule->tag, .group = exit->group, .tenant = rule->tenant},
               sizeof(LaneHold));
    Origin origin = {exit->group, rule->tag, 0, label.mark};
    add_packet(&find_hold(self, rule->key, exit->group)->packets, rule->tag | label.excess, frame, origin);
}

static void empty_hold(LaneHold *hold) {
    release(&hold->packets.records);
    release(&hold->packets.origins);
}

static void forget_empty_holds(Loop *self) {
    size_t kept = 0;
    FOR_EACH(LaneHold, hold, self->holds)
        if (hold->packets.records.used)
            ((LaneHold *)self->holds.bytes)[kept++] = *hold;
    self->holds.used = kept * sizeof(LaneHold);
}

static void release_one_turn(Loop *self, LaneHold *hold, Rule *rule) {
    Exit *exit = find_exit(rule, hold->group);
    Window *window = reviewed_window(self, rule, hold->group, hold);
    const u64 most_packets = window ? room_for_release(window, self->now_s) : UINT64_MAX;
    if (!most_packets || !has_a_lease(self, rule, exit))
        return;
    Reader reader = reader_of(held_records(hold));
    const u8 *start = reader.at;
    const Origin *first = (const Origin *)held_origins(hold).bytes, *origin = first;
    Frame packet;
    mark_counted(self, rule);
    for (u32 tag; reader.at - start < TURN_BYTES && (u64)(origin - first) < most_packets && peek(&reader, &tag, &packet);
         pass(&reader, packet))
        leave(self, rule, exit, packet, (Label){tag & EXCESS, 0, origin++->mark});
    if (window)
        note_released(window, probes_of(rule, hold->group), self->now_s, origin - first);
    hold->released_bytes = reader.at - hold->packets.records.bytes;
    hold->released_origin_bytes = (const u8 *)origin - hold->packets.origins.bytes;
    if (hold->released_bytes < held_records(hold).length)
        return;
    discard(&hold->packets.records, hold->released_bytes); /* This moves no more than has been released. */
    discard(&hold->packets.origins, hold->released_origin_bytes);
    hold->released_bytes = hold->released_origin_bytes = 0;
}

/* Returns the rule that keeps a hold's packets, or NULL if they are to be given up. */
static Rule *keeper_of(Loop *self, LaneHold *hold) {
    Rule *rule = *find_rule(self, hold->key);
    return rule && rule->tag == hold->tag && needs_a_lease(rule, find_exit(rule, hold->group)) ? rule : NULL;
}

double loop_release_due_at(Loop *self) {
    double at = INFINITY;
    FOR_EACH(LaneHold, hold, self->holds) {
        Rule *rule = keeper_of(self, hold);
        Window *window = rule ? reviewed_window(self, rule, hold->group, hold) : NULL;
        if (rule && has_a_lease(self, rule, find_exit(rule, hold->group)))
            at = fmin(at, window ? release_due_at(window, self->now_s) : self->now_s);
    }
    return at;
}

void loop_release_held(Loop *self) {
    FOR_EACH(LaneHold, hold, self->holds)
        if (keeper_of(self, hold))
            release_one_turn(self, hold, keeper_of(self, hold));
    forget_empty_holds(self);
}

void loop_give_up_held(Loop *self, i64 key, bool is_all) {
    FOR_EACH(LaneHold, hold, self->holds)
        if (hold->key == key && (is_all || !keeper_of(self, hold))) {
            loop_put_back(self, NO_ROUTE_OUTLET, held_records(hold), held_origins(hold));
            empty_hold(hold);
        }
    forget_empty_holds(self);
}

void loop_free_holds(Loop *self) {
    FOR_EACH(LaneHold, hold, self->holds)
        empty_hold(hold);
    release(&self->holds);
}

/* Entering */

static inline size_t group_of(Rule *rule, Frame frame) {
    size_t group = 0;
    const u32 hash = rule->number_count ? flow_hash(frame) : 0;
    for (size_t i = 0; i < rule->number_count; i++)
        group += rule->numbers[i] <= hash;
    return group;
}

static inline void count_entry(Loop *self, Rule *rule) {
    count(self, rule, ENTERED);
    if (rule->renewals.buf) {
        ((Renewals *)rule->renewals.buf)->entered_s = self->now_s;
        self->is_renewal_due |= self->now_s >= rule->renew_at;
    }
}

static inline Mark next_mark(Rule *rule, size_t group) {
    if (group >= rule->lane_numbers.len / sizeof(u64))
        return (Mark){0};
    u64 *next = (u64 *)rule->lane_numbers.buf + group;
    Mark mark = {rule->first_lane | group << GROUP_SHIFT, *next};
    *next = following(mark).number;
    return mark;
}

static inline bool enter_lane(Loop *self, Rule *rule, Frame frame, u16 excess, bool may_shed) {
    const size_t group = group_of(rule, frame);
    Exit *exit = find_exit(rule, group);
    const bool is_leased = needs_a_lease(rule, exit);
    LaneHold *hold = is_leased ? find_hold(self, rule->key, group) : NULL;
    Window *window = is_leased ? reviewed_window(self, rule, group, hold) : NULL;
    const bool must_wait = hold || (is_leased && !has_a_lease(self, rule, exit)) || (window && !room_in_window(window, self->now_s));
    if (may_shed && must_wait && must_shed(self, rule, exit, hold, frame, excess))
        return false;
    count_entry(self, rule);
    if ((i64)frame.length > rule->large_bytes)
        put_out(self, rule, &(Exit){.outlet = MAY_GROW_OUTLET, .tag = rule->tag}, frame, (Label){0});
    const Label label = {.excess = excess, .mark = next_mark(rule, group)};
    if (must_wait) {
        hold_packet(self, rule, exit, frame, label);
        return true;
    }
    leave(self, rule, exit, frame, label);
    if (window)
        note_sent(window, probes_of(rule, group), self->now_s, 1);
    return true;
}

bool loop_enter(Loop *self, Frame datagram, u16 excess, bool may_shed) {
    Frame frame = from(datagram, VXLAN_HEADER_BYTES);
    bool is_vxlan = frame.length >= ETHERNET_HEADER_BYTES && datagram.bytes[0] & VXLAN_HAS_VNI;
    Rule *rule = is_vxlan ? *find_rule(self, VNI_KEY | vni_of(datagram)) : NULL;
    if (rule && (i64)frame.length <= rule->too_big.most_bytes)
        return enter_lane(self, rule, frame, excess, may_shed);
    if (rule) {
        count_entry(self, rule);
        count(self, rule, TOO_BIG);
        if (outlet_of(self, &rule->too_big)->records.used < COPIED_BYTES)
            put_out(self, rule, &rule->too_big, frame, (Label){.excess = excess});
    } else if (is_vxlan && self->stray_room_bytes > 0) {
        self->stray_room_bytes -= datagram.length + STRAY_OVERHEAD_BYTES;
        add_packet(open_outlet(self, &(Exit){.outlet = STRAYS_OUTLET}), excess, datagram, (Origin){0});
    } else
        count(self, &self->untagged, is_vxlan ? UNKNOWN_VNI : MALFORMED);
    return true;
}
