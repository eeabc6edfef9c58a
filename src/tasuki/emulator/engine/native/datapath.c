/* The thread, its rounds and its lock. */
#include "datapath.h"
#include <signal.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

enum { EVENTS_AT_ONCE = 64, STACK_BYTES = 2 << 20, MOST_QUIET_UPCALL_BYTES = 256 << 10 };

/* The outlets that wait for Python are full at this size. A packet counts for more than its bytes, since it may be the
 * only one of its group, and Python's work goes by the group. */
enum { FULL_OUTLETS_BYTES = 32 << 20, PACKET_COST_BYTES = 512 };
/* The ports that are ready share this many datagrams a round, so that many floods make no longer a round than a few. */
enum { ROUND_DATAGRAMS = 8 * ENOUGH_DATAGRAMS };

/* How long a socket must have had more than one read could take, and how often Python is then told. */
static const double STANDING_S = 0.1, OVERLOADED_EVERY_S = 0.08;

/* Buffers are kept between batches, since new pages are dear. After this long without one they are given back. */
static const double IDLE_S = 0.1, SHRINK_EVERY_S = 5;

void read_clock(Datapath *self) {
    self->now = self->loop->now_s = monotonic_s();
}

void upcall(Datapath *self, u32 kind, u32 subject, Frame body) {
    append(&self->upcalls, &(UpcallHeader){kind, subject, body.length}, sizeof(UpcallHeader));
    append(&self->upcalls, body.bytes, body.length);
    bool can_wait = kind == SHED || kind == UNREACHABLE;
    self->loop->has_dropped |= can_wait;
    self->wants_python |= !can_wait || self->upcalls.used > MOST_QUIET_UPCALL_BYTES;
}

void watch_socket(Datapath *self, int operation, int socket, u32 events, u16 of, u32 index, u16 session) {
    struct epoll_event event = {events, {.u64 = (u64)of << 48 | (u64)session << 32 | index}};
    epoll_ctl(self->epoll, operation, socket, &event);
}

void note_backlog(Datapath *self, double *behind_since, double *told_at, bool is_behind, Frame source) {
    if (!is_behind || !*behind_since) {
        *behind_since = is_behind ? self->now : 0;
        return;
    }
    double stood_s = self->now - *behind_since;
    if (stood_s >= STANDING_S && self->now - *told_at >= OVERLOADED_EVERY_S) {
        *told_at = self->now;
        upcall(self, OVERLOADED, stood_s * 1000, source);
    }
}

/* One round */

static void serve_event(Datapath *self, struct epoll_event event) {
    u16 of = event.data.u64 >> 48, session = event.data.u64 >> 32;
    u32 index = event.data.u64;
    if (of == OF_TIMER)
        self->timer_at = 0;
    else if (of == OF_INTAKE)
        serve_intake(self, (Intake *)self->intakes.bytes + index);
    else if (of == OF_LINK && find_link(self, index)->session == session)
        serve_link(self, find_link(self, index), event.events);
}

static bool may_wait(Outlet *outlet) {
    return outlet->number >= GATE_OUTLETS || (outlet->number == MAY_GROW_OUTLET && outlet->records.used <= COPIED_BYTES);
}

static bool has_packets_for_pythons_gates(Datapath *self) {
    for (size_t place = 0; place < self->loop->outlet_count; place++) {
        i64 holder = self->loop->outlets[place].number - GATE_OUTLETS;
        if (holder >= 0 && !is_offloaded(self, holder))
            return true;
    }
    return false;
}

static void empty_outlets(Datapath *self) {
    Loop *loop = self->loop;
    size_t left_bytes = 0;
    loop_fail_over(loop, self->dead_links);
    for (size_t place = loop->outlet_count; place-- > 0;) {
        Outlet *outlet = &loop->outlets[place];
        Link *link = find_link(self, outlet->number);
        if (link)
            send_outlet(self, link, outlet);
        if (link || deliver(self, outlet)) {
            loop_clear_outlet(loop, outlet);
            continue;
        }
        self->wants_python |= !may_wait(outlet);
        if (outlet->number < GATE_OUTLETS || !is_offloaded(self, outlet->number - GATE_OUTLETS))
            left_bytes += outlet->records.used + outlet->origins.used / sizeof(Origin) * PACKET_COST_BYTES;
    }
    self->are_outlets_full = left_bytes >= FULL_OUTLETS_BYTES;
    self->wants_python |= self->are_outlets_full;
}

void shrink_if_idle(Datapath *self) {
    if (self->now - self->busy_at <= IDLE_S)
        return;
    loop_shrink(self->loop);
    shrink_holders(self);
    release(&self->spare);
    release(&self->gathered);
    self->shrink_at = INFINITY;
}

static void serve_round(Datapath *self, struct epoll_event *events, int count) {
    wake(self);
    if (!self->loop->is_behind)
        self->loop->excess_s = 0;
    loop_begin_turn(self->loop);
    self->loop->is_behind = false;
    self->enough_datagrams = Py_MIN(ROUND_DATAGRAMS / Py_MAX(count, 1), ENOUGH_DATAGRAMS);
    for (int i = 0; i < count; i++)
        serve_event(self, events[i]);
    FOR_EACH(Intake, intake, self->intakes)
        if (intake->due_at && intake->due_at <= self->now)
            serve_intake(self, intake);
    if (self->now >= Py_MIN(self->watch_at, self->silence_at))
        watch_links(self);
    renew_leases(self);
    loop_release_held(self->loop);
    if (self->loop->outlet_count) {
        self->busy_at = self->now;
        self->shrink_at = fmin(self->shrink_at, self->now + SHRINK_EVERY_S);
    }
    if (self->now >= self->shrink_at) {
        self->shrink_at = self->now + SHRINK_EVERY_S;
        shrink_if_idle(self);
    }
    read_clock(self); /* Segments take time, and a neighbour is trusted only if it was heard lately. */
    serve_holders(self);
    empty_outlets(self);
    send_outboxes(self);
    if (self->now >= self->trim_at)
        trim_rings(self);
    show_outboxes_to_python(self);
}

void serve_what_is_ready(Datapath *self) {
    struct epoll_event events[EVENTS_AT_ONCE];
    serve_round(self, events, epoll_wait(self->epoll, events, EVENTS_AT_ONCE, 0));
}

static void set_timer(Datapath *self) {
    double at = self->stopping ? self->now : Py_MIN(self->watch_at, self->silence_at);
    FOR_EACH(Intake, intake, self->intakes)
        if (intake->due_at)
            at = Py_MIN(at, intake->due_at);
    at = fmin(fmin(at, fmin(self->shrink_at, self->trim_at)), fmin(holders_due_at(self), outboxes_due_at(self)));
    at = fmin(at, fmin(leases_due_at(self), loop_release_due_at(self->loop)));
    if (at == self->timer_at)
        return;
    self->timer_at = at;
    struct itimerspec setting = {0};
    if (at < INFINITY) {
        at += 1e-6; /* so that rounding cannot make it early */
        setting.it_value = (struct timespec){at, (at - floor(at)) * 1e9};
    }
    timerfd_settime(self->timer, TFD_TIMER_ABSTIME, &setting, NULL);
}

/* Whoever waits for the lock holds the gate, so the other thread cannot take it twice running. */
void take_lock(Datapath *self) {
    pthread_mutex_lock(&self->gate);
    pthread_mutex_lock(&self->lock);
    pthread_mutex_unlock(&self->gate);
}

bool try_lock(Datapath *self) {
    if (pthread_mutex_trylock(&self->gate))
        return false;
    bool is_taken = !pthread_mutex_trylock(&self->lock);
    pthread_mutex_unlock(&self->gate);
    return is_taken;
}

void give_lock(Datapath *self) {
    write_ahead(self);
    note_runs(self);
    set_timer(self);
    unsigned activity = self->activity | (has_packets_for_pythons_gates(self) ? GATED : 0);
    activity |= self->loop->has_dropped ? DROPPED : 0;
    bool rings = !self->rang && (self->wants_python || activity & self->wake_on);
    self->rang |= rings;
    pthread_mutex_unlock(&self->lock);
    if (rings)
        eventfd_write(self->doorbell, 1);
}

void let_thread_go_on(Datapath *self) {
    if (self->awaits_python)
        sem_post(&self->python_has_looked);
    self->awaits_python = false;
}

static void *run_thread(void *datapath) {
    Datapath *self = datapath;
    pthread_setname_np(pthread_self(), "datapath");
    /* On waking it takes an idle core at once, but waits for a busy one, and its batch grows meanwhile. */
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &(struct sched_param){0});
    for (bool stopping = false; !stopping;) {
        struct epoll_event events[EVENTS_AT_ONCE];
        int count = epoll_wait(self->epoll, events, EVENTS_AT_ONCE, -1);
        if (!try_lock(self)) {
            take_lock(self);
            count = epoll_wait(self->epoll, events, EVENTS_AT_ONCE, 0); /* A session may have ended meanwhile. */
        }
        if (!(stopping = self->stopping))
            serve_round(self, events, count);
        follow_cpu_use(self->now);
        bool awaits_python = self->awaits_python = self->are_outlets_full && !stopping;
        give_lock(self);
        if (awaits_python)
            sem_wait(&self->python_has_looked);
    }
    return NULL;
}

bool start_thread(Datapath *self) {
    self->epoll = epoll_create1(EPOLL_CLOEXEC);
    self->timer = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
    self->doorbell = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (self->epoll < 0 || self->timer < 0 || self->doorbell < 0)
        return false;
    watch_socket(self, EPOLL_CTL_ADD, self->timer, EPOLLIN, OF_TIMER, 0, 0);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, STACK_BYTES);
    sigset_t all, before; /* Signals are for Python's threads. */
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    errno = pthread_create(&self->thread, &attributes, run_thread, self);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    pthread_attr_destroy(&attributes);
    return self->running = !errno;
}
