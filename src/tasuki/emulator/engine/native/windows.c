/* See windows.h. */
#include "windows.h"
#include <math.h>

/* An answer is late this long after its packets. A window then stays in force until it has long held nothing back. */
static const double LATE_S = 0.5, IN_FORCE_FOR_S = 1;
/* A lane on a full machine catches up now and then. It must not gather a long backlog again each time. */
static const double OVERLOADED_FOR_S = 4;
/* A way that has answered late is taken to be slow, and not gone, for this long. */
static const double SLOW_FOR_S = 4;
static const double WINDOW_S = 0.45, SPARE_PACKETS = 2048;
/* Each answer has this weight in the rate, however long it took. So one stall shrinks a window only a little. */
static const double ANSWER_WEIGHT = 0.3;
/* A whole window is released in four steps, a little more often than the slowest batches of hosts come to bring a round. */
static const double STEP_SHARE = 0.25, STEP_S = 0.035, AWAITS_A_BATCH_S = 0.01;

static Flight *flight(Window *self, u32 number) {
    return &self->flights[(self->first_flight + number) % MOST_FLIGHTS];
}

static double size_of(const Window *self) {
    return self->pps * WINDOW_S + SPARE_PACKETS;
}

static bool is_in_force(const Window *self, double now_s) {
    return now_s < self->in_force_until;
}

static void take_answer(Window *self, double answered_s) {
    const u64 before = self->answered;
    for (; self->flight_count && flight(self, 0)->last_s <= answered_s; self->first_flight++, self->flight_count--)
        self->answered = flight(self, 0)->sent;
    self->pps += ANSWER_WEIGHT * ((self->answered - before) / (answered_s - self->answered_s) - self->pps);
    self->answered_s = answered_s;
}

void review_window(Window *self, const LaneProbes *probes, double now_s, bool has_held_packets) {
    if (probes->answered_s > self->answered_s) {
        take_answer(self, probes->answered_s);
        if (is_in_force(self, now_s))
            self->slow_until = now_s + SLOW_FOR_S;
    }
    self->is_overloaded &= now_s < self->in_force_until + OVERLOADED_FOR_S;
    if ((is_in_force(self, now_s) && has_held_packets) || (self->flight_count && now_s > flight(self, 0)->last_s + LATE_S))
        self->in_force_until = now_s + IN_FORCE_FOR_S;
}

u64 room_in_window(const Window *self, double now_s) {
    return is_in_force(self, now_s) ? fmax(size_of(self) - (self->sent - self->answered), 0) : UINT64_MAX;
}

u64 room_for_release(const Window *self, double now_s) {
    if (!is_in_force(self, now_s))
        return UINT64_MAX;
    return now_s < self->next_release_s ? 0 : fmin(room_in_window(self, now_s), STEP_SHARE * size_of(self));
}

double release_due_at(const Window *self, double now_s) {
    if (!is_in_force(self, now_s))
        return now_s;
    return room_in_window(self, now_s) ? self->next_release_s + AWAITS_A_BATCH_S : INFINITY;
}

bool is_ample_backlog(const Window *self, double now_s, u64 held_packets) {
    return is_in_force(self, now_s) && held_packets >= STEP_SHARE * size_of(self);
}

bool has_a_slow_way(const Window *self, double now_s) {
    return now_s < self->slow_until;
}

double delay_of_lane(const Window *self, double now_s, u64 held_packets) {
    if (self->is_overloaded)
        return 0;
    const double in_fabric_s = self->flight_count ? now_s - self->flights[self->first_flight % MOST_FLIGHTS].last_s : 0;
    return in_fabric_s + held_packets / size_of(self) * WINDOW_S;
}

void note_sent(Window *self, const LaneProbes *probes, double now_s, u64 packets) {
    /* A probe goes with a batch, and stands for that batch too. */
    const double last_s = self->flight_count ? flight(self, self->flight_count - 1)->last_s : -INFINITY;
    self->flight_count += last_s <= probes->probed_s && last_s < now_s && self->flight_count < MOST_FLIGHTS;
    *flight(self, self->flight_count - 1) = (Flight){now_s, self->sent += packets};
}

void note_released(Window *self, const LaneProbes *probes, double now_s, u64 packets) {
    note_sent(self, probes, now_s, packets);
    self->next_release_s = now_s + STEP_S * packets / (STEP_SHARE * size_of(self));
}
