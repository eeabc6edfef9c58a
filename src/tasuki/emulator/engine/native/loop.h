/* The packet loop, as the datapath's thread sees it. None of these functions needs the GIL. */
#pragma once
#include "marks.h"
#include "windows.h"

enum {
    ENTERED, RAN, PROGRAM, NO_SUCH_PORT, NO_PATH, TOO_BIG, OVER_BUDGET, UNKNOWN_TAG, UNKNOWN_VNI, MALFORMED,
    OVER_DEMAND, TOO_LATE, TOO_MANY_PASSES, CLONE_LOST, ENGINE_FAULT, OVERTAKEN, REPLICATED, RUN_US, ARRIVED,
    EVENT_COUNT = ARRIVED, DEPARTED = ARRIVED + EXCESS,
};
/* A row of kept counts has a word for each event, and these. See emulator/device/last_counts.py. */
enum { DELIVERING = EVENT_COUNT, DELIVERED, ROW_WORDS };
enum { SAMPLES_OUTLET = 1 << 20, DEFERRED_OUTLET, GROWN_OUTLET, MAY_GROW_OUTLET, COPIED_BYTES = 256 << 10 };
enum { NO_ROUTE_OUTLET = SAMPLES_OUTLET + 5, GATE_OUTLETS = 2 * SAMPLES_OUTLET, NO_TAG = -1 };
enum { LINK_OUTLETS = EXCESS - 1, VNI_KEY = 1 << 24, MOST_MARK_TABLES = 1 << 20 };
enum { BUCKET_COUNT = 256, VXLAN_HEADER_BYTES = 8, VXLAN_HAS_VNI = 0x08, PASS_PORT = 511 };

/* ../loop.py packs these as 64-bit words, each group's backups behind its first exit. `place` is where the
 * outlet was last found. */
typedef struct {
    i64 group, outlet, tag, most_bytes, place, departures;
} Exit;

typedef struct {
    double entered_s;
    LaneProbes lanes[];
} Renewals;

/* For a tag, `numbers` are the links that may send it. For a VNI, they are the bounds between its groups. */
typedef struct Rule {
    struct Rule *next, *next_counted;
    Machine *machine;
    i64 key, tag, holder, in_port, large_bytes, *numbers;
    Exit too_big, *exits;
    size_t number_count, exit_count;
    bool counted, is_sampled, may_defer, sheds_excess, sees_flows;
    u64 counts[EVENT_COUNT], *arrivals; /* `arrivals` has one for each link in `numbers`. */
    Py_buffer kept; /* Its deployment's row of counts that outlive the process, if there is one. */
    /* A segment checks marks against these tables. Only packets of `ordered_group` keep theirs. */
    i64 *tables, earlier_passes, ordered_group;
    size_t table_count;
    Renumbering renumbering;
    /* A VNI's first lane, or 0, and the next number of each. */
    u64 first_lane;
    Py_buffer lane_numbers;
    Py_buffer lease_ends; /* for a VNI with leases, a double for each group */
    i64 tenant;           /* whose room the packets take that wait for a lease */
    /* See leases.c. A VNI with leases has its `Renewals`, and a last segment has a `GroupExit` for each way out. */
    Py_buffer renewals, windows; /* With renewals, it has a `Window` for each lane. */
    double renew_at;
    bool is_last;
    Buffer ways_out;
} Rule;

/* Packets that wait to leave. `excess_bytes` is how much of `records` is beyond its demand. */
typedef struct {
    i64 number;
    size_t excess_bytes;
    Buffer records, origins;
    Buffer set_aside; /* what `records` was before a link's ring lent it room */
} Outlet;

/* The packets of one lane that wait for its lease. It is never empty. The first bytes of each buffer have been released. */
typedef struct {
    i64 key, tag, group, tenant;
    Outlet packets;
    size_t released_bytes, released_origin_bytes;
} LaneHold;

/* What the next packet with some tag has, unless a marker goes ahead of it. */
typedef struct {
    u32 revision;
    Mark mark;
} Expected;

/* The state of markers by tag, for each direction of a link. Either is NULL until there has been a marker. */
typedef struct {
    Expected *sent, *received;
} Markers;

typedef struct {
    PyObject_HEAD
    i64 most_carried_bytes;
    i64 stray_room_bytes; /* While there is any, datagrams of unknown VNIs are put out, and not dropped. */
    double excess_s; /* The time that segments have spent on excess since the node last caught up. */
    u64 turn, spell; /* A spell of turns lasts until the node has caught up. */
    bool has_deferred, has_dropped;
    bool is_renewal_due; /* A packet has entered by a port that is to be probed. */
    bool is_behind; /* Set while some link has more waiting than was read. */
    bool in_thread; /* Set while a datapath's thread may use the loop, and Python therefore may not. */
    /* Says what a packet finds between two links. It is NULL, and queues are empty, without a datapath. */
    Queue (*queue_between)(void *datapath, i64 in_link, i64 out_link);
    /* Says whether the datapath keeps a holder's gate. It is NULL without a datapath. */
    bool (*is_offloaded)(void *datapath, i64 holder);
    /* Moves a link's outlet to its outbox, and says whether the outlet is a link's. It is NULL without a datapath. */
    bool (*queue_outlet)(void *datapath, Outlet *);
    /* Returns room in which a link's next packets need no further copy, or none. It is NULL without a datapath. */
    Buffer (*lend_room)(void *datapath, i64 link);
    void *datapath;
    double now_s; /* Leases are judged by this. Whoever brings packets from hosts, or releases any, sets it. */
    Buffer holds; /* each `LaneHold` */
    Buffer ran; /* the numbers of the holders whose segments have run */
    Rule *counted, untagged, *buckets[BUCKET_COUNT];
    /* The first `outlet_count` have packets. The others keep their buffers for the next to be used. */
    Outlet *outlets;
    size_t outlet_count, outlet_room;
    Buffer markers, marked; /* `Markers` for each link, and what `loop_with_markers` last returned */
    Buffer mark_tables;     /* A `MarkTable` for each. See marks.h. */
} Loop;

void loop_process(Loop *, i64 link, Frame records);
void loop_begin_turn(Loop *);
/* If it `may_shed`, it returns false and counts nothing when the packet's lane has too long a backlog for it. */
bool loop_enter(Loop *, Frame datagram, u16 excess, bool may_shed);

/* Returns how many packets of a VNI's group wait for its lease or its window. */
u64 loop_held_packets(Loop *, Rule *, size_t group);
/* Sends on a turn's worth from each hold whose lane has a lease. */
void loop_release_held(Loop *);
/* Returns when that can next send anything, unless an answer comes sooner. */
double loop_release_due_at(Loop *);
/* Moves a VNI's held packets to NO_ROUTE_OUTLET: all, or those that its present rule would not have held. */
void loop_give_up_held(Loop *, i64 key, bool is_all);
void loop_free_holds(Loop *);

/* Returns what to send on a link for these records, which must then be sent. It lasts until the next call. */
Frame loop_with_markers(Loop *, i64 link, Frame records, Frame origins);

/* Finds a tag's rule, even that of a VNI. */
Rule *rule_with_tag(Loop *, i64 tag);

/* Returns NULL for an outlet with no packets. */
Outlet *loop_find_outlet(Loop *, i64 number);
/* Returns packets to the outlet from which Python took them. */
void loop_put_back(Loop *, i64 outlet, Frame records, Frame origins);
/* Sends packets that have waited at a gate to the exits that their groups have now. */
void loop_let_out(Loop *, Frame records, const Origin *origins);

/* Moves what waits for links that have died to the backups. `dead` is an array of their numbers. */
void loop_fail_over(Loop *, Buffer dead);

/* Forgets an outlet's packets, which have been sent. The last outlet takes its place. */
void loop_clear_outlet(Loop *, Outlet *);

/* Gives back the memory of the outlets that are empty. */
void loop_shrink(Loop *);

/* Whether Python may use the loop now. If not, an exception is set. */
bool loop_is_ours(Loop *);

static inline void empty_outlet(Outlet *outlet) {
    if (outlet->records.is_lent || outlet->set_aside.bytes) {
        release(&outlet->records);
        outlet->records = outlet->set_aside;
        outlet->set_aside = (Buffer){0};
    }
    outlet->records.used = outlet->origins.used = outlet->excess_bytes = 0;
}

static inline double monotonic_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static inline Frame held_records(LaneHold *hold) {
    return from(contents(hold->packets.records), hold->released_bytes);
}

static inline Frame held_origins(LaneHold *hold) {
    return from(contents(hold->packets.origins), hold->released_origin_bytes);
}

static inline Rule **find_rule(Loop *self, i64 key) {
    Rule **place = &self->buckets[(u64)key % BUCKET_COUNT];
    while (*place && (*place)->key != key)
        place = &(*place)->next;
    return place;
}

/* Returns where a rule counts what a link brings, or NULL if the link may not send its tag. */
static inline u64 *arrivals_from(Rule *rule, i64 link) {
    for (size_t i = 0; rule && i < rule->number_count; i++)
        if (rule->numbers[i] == link)
            return &rule->arrivals[i];
    return NULL;
}

/* Returns how many of a rule's groups have leases that the datapath can renew. */
static inline size_t lane_count(Rule *rule) {
    return rule->renewals.buf ? rule->lease_ends.len / sizeof(double) : 0;
}

static inline Window *window_of(Rule *rule, size_t group) {
    bool has_one = rule && group < Py_MIN(lane_count(rule), rule->windows.len / sizeof(Window));
    return has_one ? (Window *)rule->windows.buf + group : NULL;
}

static inline u64 held_packets(LaneHold *hold) {
    return held_origins(hold).length / sizeof(Origin);
}

static inline void mark_counted(Loop *self, Rule *rule) {
    if (!rule->counted) {
        rule->counted = true;
        rule->next_counted = self->counted;
        self->counted = rule;
    }
}

static inline void keep_count(Rule *rule, int word, u64 packets) {
    if (rule->kept.buf)
        ((u64 *)rule->kept.buf)[word] += packets;
}

static inline void count(Loop *self, Rule *rule, int event) {
    mark_counted(self, rule);
    rule->counts[event]++;
    if (event != RAN)
        keep_count(rule, event, 1);
    self->has_dropped |= event >= PROGRAM && event <= OVERTAKEN;
}

static inline MarkTable *mark_table(Loop *self, i64 number) {
    while (self->mark_tables.used <= (u64)number % MOST_MARK_TABLES * sizeof(MarkTable))
        append(&self->mark_tables, &(MarkTable){0}, sizeof(MarkTable));
    return (MarkTable *)self->mark_tables.bytes + (u64)number % MOST_MARK_TABLES;
}

static inline u32 vni_of(Frame datagram) {
    return datagram.bytes[4] << 16 | datagram.bytes[5] << 8 | datagram.bytes[6];
}
