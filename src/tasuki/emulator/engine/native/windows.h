/* Keeps the backlog of a slow way at its rack, where it costs no switch any time.
 *
 * **A lane whose answers are late has only a window of packets in the fabric.** A probe waits in the same sockets and for
 * the same cores as the packets before it. So its answer shows that those packets have come through their segments. The
 * window is what the lane has lately sent in `WINDOW_S`, and a little more. A lane that is answered sooner than that speeds
 * up, and one that is answered later slows down, until the queues on its way are that long in all. The little more is the
 * same for every lane, so the heaviest lanes give way first, and a light one never does.
 *
 * A window only delays packets, so it can close on the first late answer. Whether the backlog is a stall's or an overload's
 * is judged later, by tasuki.emulator.node.trend. See journal/decisions/a-window-for-each-lane.md.
 */
#pragma once
#include "records.h"

/* As `PortLeases.renewals` in tasuki.forwarding.leases. */
typedef struct {
    double probed_s, answered_s, round_trip_s;
} LaneProbes;

/* The packets that a lane has sent between two probes. `sent` counts all the lane's packets up to the last of them. */
typedef struct {
    double last_s;
    u64 sent;
} Flight;

enum { MOST_FLIGHTS = 16 };

/* One lane's. It begins as all zeros, and lasts from one generation to the next. */
typedef struct {
    u64 sent, answered;
    Flight flights[MOST_FLIGHTS]; /* those with no answer yet, from the oldest at `first_flight` */
    u32 first_flight, flight_count;
    double answered_s, pps;
    double in_force_until, next_release_s, slow_until;
    bool is_overloaded; /* Python sets it. It ends a few seconds after the window was last in force. */
} Window;

/* Takes in the lane's answers, and puts its window in force or lifts it. The other functions go by the last call. */
void review_window(Window *, const LaneProbes *, double now_s, bool has_held_packets);
/* Returns how many more packets the fabric may have. */
u64 room_in_window(const Window *, double now_s);
/* Returns how many held packets may go now. A window's room is spread over several rounds. */
u64 room_for_release(const Window *, double now_s);
/* Returns when a lane with held packets needs a round, unless an answer brings one. */
double release_due_at(const Window *, double now_s);
/* Whether a hold of so many packets is enough to keep the way busy. */
bool is_ample_backlog(const Window *, double now_s, u64 held_packets);
/* Whether an answer has lately come while the window was in force. The lane then has a way, even if its lease has lapsed. */
bool has_a_slow_way(const Window *, double now_s);
/* Returns how far the lane is behind: the age of its oldest packets with no answer, and the time to send its hold.
 * An overloaded lane is shed instead of catching up, so it is not behind. */
double delay_of_lane(const Window *, double now_s, u64 held_packets);
void note_sent(Window *, const LaneProbes *, double now_s, u64 packets);
void note_released(Window *, const LaneProbes *, double now_s, u64 packets);
