/* Datagrams from and to hosts: batching and policing. */
#include "datapath.h"
#include "hangs.h"

enum { FULLEST_SOCKET_DATAGRAMS = 1 << 18 };

Policer *find_policer(Datapath *self, u32 vni) {
    if (self->last_policer && self->last_policer->vni == vni)
        return self->last_policer;
    FOR_EACH(Policer, policer, self->policers)
        if (policer->vni == vni)
            return self->last_policer = policer;
    return NULL;
}

static inline bool has(Bucket *bucket, double now, double amount) {
    refill(bucket, Py_MAX(now, bucket->at), bucket->depth);
    return bucket->level >= amount;
}

static inline int classify(Policer *self, double now, size_t frame_bytes) {
    Bucket *packets = &self->buckets[DEMAND_PACKETS], *bytes = &self->buckets[DEMAND_BYTES];
    if (!has(packets, now, 1) || !has(bytes, now, frame_bytes))
        return BEYOND_DEMAND;
    packets->level -= 1;
    bytes->level -= frame_bytes;
    return WITHIN_DEMAND;
}

/* Returns when a datagram came, by the datapath's clock. A step of the wall clock cannot put that in the future. */
static inline double arrival(Datapath *self, double stamp_s) {
    if (!stamp_s)
        return self->now;
    double came_at = stamp_s - self->wall_clock_ahead_s;
    if (came_at > self->now)
        read_clock(self);
    return Py_MIN(came_at, self->now);
}

static void police(void *datapath, Frame datagram, double stamp_s) {
    Datapath *self = datapath;
    Policer *policer = datagram.length > VXLAN_HEADER_BYTES ? find_policer(self, vni_of(datagram)) : NULL;
    if (!policer) {
        loop_enter(self->loop, datagram, EXCESS, false);
        return;
    }
    double came_at = arrival(self, stamp_s);
    int class = classify(policer, came_at, datagram.length - VXLAN_HEADER_BYTES);
    Bucket *limit = &policer->buckets[LIMITS + class];
    if (!has(limit, came_at, 1) || !loop_enter(self->loop, datagram, class == BEYOND_DEMAND ? EXCESS : 0, true)) {
        policer->shed[class]++;
        return;
    }
    limit->level -= 1;
    policer->admitted[class]++;
}

PyObject *lane_backlogs(Datapath *self, PyObject *arguments) {
    PARSE("");
    PyObject *backlogs = PyList_New(0);
    FOR_EACH(LaneHold, hold, self->loop->holds) {
        Window *window = window_of(*find_rule(self->loop, hold->key), hold->group);
        if (window && is_ample_backlog(window, self->now, held_packets(hold)))
            add_to(&backlogs, Py_BuildValue("LLKK", hold->key & ~VNI_KEY, hold->group, held_packets(hold), window->sent));
    }
    return backlogs;
}

PyObject *shed_lane(Datapath *self, PyObject *arguments) {
    u32 vni, group;
    PARSE("II", &vni, &group);
    Window *window = window_of(*find_rule(self->loop, VNI_KEY | vni), group);
    if (window)
        window->is_overloaded = true;
    Py_RETURN_NONE;
}

/* Reading a port in order.
 *
 * A port turns to trains while its plain socket has a backlog, and the train guard turns it back at any moment. So the
 * plain socket may have datagrams from both before and after those of the other. The kernel's stamps tell which. */

typedef struct {
    Datapath *datapath;
    Intake *plain;
    double trains_came_s; /* NAN until the first datagram is handled, so that it is found out after the read */
} Merge;

static void police_or_keep(void *context, Frame datagram, double stamp_s) {
    Merge *merge = context;
    Buffer *kept = &merge->plain->kept;
    if (isnan(merge->trains_came_s))
        merge->trains_came_s = next_stamp_s(merge->plain->trains);
    if (!kept->used && stamp_s < merge->trains_came_s)
        return police(merge->datapath, datagram, stamp_s);
    append(kept, &stamp_s, sizeof stamp_s);
    append_record(kept, 0, datagram);
}

/* Lets the kept datagrams enter, unless older trains are left. */
void police_kept(Datapath *self, Intake *plain) {
    Frame rest = contents(plain->kept), datagram;
    double stamp_s;
    memcpy(&stamp_s, rest.bytes, sizeof stamp_s);
    if (next_stamp_s(plain->trains) <= stamp_s)
        return;
    for (u16 tag; rest.length;) {
        memcpy(&stamp_s, rest.bytes, sizeof stamp_s);
        rest = from(rest, sizeof stamp_s);
        if (next_record(&rest, &tag, &datagram))
            police(self, datagram, stamp_s);
    }
    release(&plain->kept);
}

static size_t read_both(Datapath *self, Intake *plain, size_t enough) {
    size_t count = 0;
    while (count < enough) {
        if (!plain->kept.used) {
            size_t more = read_datagrams(plain->socket, self->slots, 1, police_or_keep, &(Merge){self, plain, NAN});
            count += more;
            if (more >= DATAGRAMS_AT_ONCE && !plain->kept.used)
                continue;
        }
        const bool has_kept = plain->kept.used;
        count += read_datagrams(plain->trains, self->slots, count < enough ? enough - count : 1, police, self);
        if (!has_kept)
            break;
        police_kept(self, plain);
    }
    return count;
}

/* Reads a socket, together with the other socket of its port. Returns how many datagrams it read. */
static size_t read_port(Datapath *self, int socket, size_t enough) {
    if (!self->slots)
        self->slots = resized(NULL, sizeof *self->slots);
    struct timespec wall;
    read_clock(self);
    clock_gettime(CLOCK_REALTIME, &wall);
    self->wall_clock_ahead_s = wall.tv_sec + wall.tv_nsec * 1e-9 - self->now;
    Intake *plain = NULL;
    FOR_EACH(Intake, intake, self->intakes)
        if (intake->trains >= 0 && (intake->socket == socket || intake->trains == socket))
            plain = intake;
    size_t count = plain ? read_both(self, plain, enough) : read_datagrams(socket, self->slots, enough, police, self);
    self->activity |= count ? MOVED : 0;
    return count;
}

/* What hosts send meanwhile is left, or a flood would keep this going. */
void empty_socket(Datapath *self, int socket) {
    struct timespec wall;
    clock_gettime(CLOCK_REALTIME, &wall);
    const double began_s = wall.tv_sec + wall.tv_nsec * 1e-9;
    size_t count = 0, more;
    do {
        count += more = read_port(self, socket, ENOUGH_DATAGRAMS);
        ticks_without_progress = 0;
    } while (more >= ENOUGH_DATAGRAMS && count < 2 * FULLEST_SOCKET_DATAGRAMS && next_stamp_s(socket) <= began_s);
}

/* All endpoints of a machine write this. An update that is lost only lets one more batch through. */
typedef struct {
    volatile double spent_until, surge_until;
} SharedBudget;

/* Pays for a batch. Returns the interval that the machine needs during a surge, or else 0. */
static double spend_on_batch(BatchBudget *budget, double now) {
    SharedBudget *shared = budget->shared.buf;
    if (!shared)
        return 0;
    if (now >= shared->surge_until) {
        double spent_until = shared->spent_until = fmax(shared->spent_until, now) + budget->batch_s;
        if (spent_until <= now + budget->burst_s)
            return 0;
        shared->surge_until = now + budget->surge_s;
    }
    return budget->surge_interval_s;
}

PyObject *set_batch_budget(Datapath *self, PyObject *arguments) {
    BatchBudget budget;
    PARSE("(w*dddd)", &budget.shared, &budget.batch_s, &budget.burst_s, &budget.surge_s, &budget.surge_interval_s);
    if (budget.shared.len != sizeof(SharedBudget) || (uintptr_t)budget.shared.buf % sizeof(double)) {
        PyBuffer_Release(&budget.shared);
        return PyErr_Format(PyExc_ValueError, "a budget's shared part is two aligned doubles");
    }
    PyBuffer_Release(&self->batch_budget.shared);
    self->batch_budget = budget;
    Py_RETURN_NONE;
}

/* Reads a socket. If batches are wanted and it had anything, it is left alone until its next instant. */
void serve_intake(Datapath *self, Intake *intake) {
    if (intake->is_stopped) /* Its event may be from before that. */
        return;
    const size_t enough = self->enough_datagrams, count = read_port(self, intake->socket, enough);
    Frame source = {(u8 *)&intake->socket, sizeof intake->socket};
    note_backlog(self, &intake->behind_since, &intake->overloaded_at, count >= enough, source);
    bool has_caught_up = count && count < enough;
    double interval_s = has_caught_up ? fmax(intake->interval_s, spend_on_batch(&self->batch_budget, self->now)) : 0;
    bool gathers = interval_s > 0;
    if (gathers != (intake->due_at != 0))
        watch_socket(self, gathers ? EPOLL_CTL_DEL : EPOLL_CTL_ADD, intake->socket, EPOLLIN, OF_INTAKE,
                     INDEX_IN(self->intakes, intake), 0);
    intake->due_at = 0;
    if (gathers)
        intake->due_at = self->now + interval_s - fmod(self->now + intake->phase_s, interval_s);
}

/* Says whether the outlet leads to a host, in which case its packets have gone. */
bool deliver(Datapath *self, Outlet *outlet) {
    FOR_EACH(Delivery, delivery, self->deliveries) {
        if (delivery->outlet != outlet->number)
            continue;
        u32 header[] = {htobe32(VXLAN_HAS_VNI << 24), htobe32(delivery->vni << 8)}, failed = 0;
        size_t packets = outlet->origins.used / sizeof(Origin);
        Rule *rule = packets ? *find_rule(self->loop, ((Origin *)outlet->origins.bytes)->tag) : NULL;
        if (rule)
            keep_count(rule, DELIVERING, packets);
        if (delivery->socket_count)
            failed = write_datagrams(delivery->sockets, delivery->socket_count,
                                     (Frame){(u8 *)header, sizeof header}, contents(outlet->records));
        if (rule)
            keep_count(rule, DELIVERED, packets);
        if (failed)
            upcall(self, UNREACHABLE, delivery->vni, (Frame){(u8 *)&failed, sizeof failed});
        return true;
    }
    return false;
}
