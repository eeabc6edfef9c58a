/* Takes packets from links through their rules. With outlets.c and ingress.c, this is the twin of
 * tasuki.forwarding.loop.PacketLoop, which is the one to read first. */
#include "outlets.h"
#include "cells.h"

enum { RELEASED = 0 };
enum { SAMPLE_ARRIVAL = EXCESS - 1, SAMPLE_DROP = EXCESS - 2 };
static const double MOST_EXCESS_S = 0.1, BURST_S = 1, MOST_SAVED_S = 600;
static const double MOST_RUN_S = 0.025, RUN_S_PER_BYTE = 16e-9, LONGEST_TURN_S = 0.1;
/* A run that seems to have taken longer may have lost its core on the way. */
static const double SURELY_RUN_S = 0.0005;

static void sample(Loop *self, Rule *rule, i64 kind, Frame frame) {
    frame.length = kind == SAMPLE_DROP ? 0 : Py_MIN(frame.length, LARGEST_PACKET_BYTES);
    put_out(self, rule, &(Exit){.outlet = SAMPLES_OUTLET, .tag = kind}, frame, (Label){0});
}

static void trace(Loop *self, Rule *rule, i64 outlet, u64 outcome, Frame came) {
    Exit exit = {.outlet = outlet, .tag = rule->tag};
    if (outlet == GROWN_OUTLET && open_outlet(self, &exit)->records.used >= COPIED_BYTES)
        return;
    u64 body[] = {htole64(outcome), htole64(fingerprint(came)), htole64(rule->in_port)};
    put_out(self, rule, &exit, (Frame){(u8 *)body, sizeof body}, (Label){0});
}

static inline void leave_segment(Loop *self, Rule *rule, Packet packet, Frame came, Label label) {
    Exit *exit = find_exit(rule, packet.port);
    count(self, rule, RAN);
    if (rule->is_sampled)
        sample(self, rule, packet.port == NO_PORT ? SAMPLE_DROP : packet.port, packet.frame);
    if (packet.port == NO_PORT)
        count(self, rule, PROGRAM);
    else if (packet.port == FAULT_PORT)
        count(self, rule, ENGINE_FAULT);
    else if (packet.port == PASS_PORT && !packet.frame.length)
        count(self, rule, CLONE_LOST);
    else if (!exit)
        count(self, rule, packet.port == PASS_PORT ? TOO_MANY_PASSES : NO_SUCH_PORT);
    else if ((i64)packet.carried_bytes > self->most_carried_bytes)
        count(self, rule, OVER_BUDGET);
    else {
        label.mark = (i64)packet.port == rule->ordered_group ? give_mark(&rule->renumbering) : (Mark){0};
        leave(self, rule, exit, packet.frame, label);
        if (exit->outlet != NO_OUTLET && (i64)packet.frame.length > exit->most_bytes)
            trace(self, rule, GROWN_OUTLET, packet.frame.length, came);
        else if (exit->outlet != NO_OUTLET && (i64)packet.frame.length > rule->large_bytes)
            trace(self, rule, MAY_GROW_OUTLET, fingerprint(packet.frame), came);
    }
}

/* Packets that came one after another for one machine, and at one revision. */
typedef struct {
    Packet packets[LANES];
    Frame came[LANES];
    Rule *rules[LANES];
    Label labels[LANES];
    size_t count, excess_count, bytes;
    u64 revision;
    double cpu_s; /* the thread's processor time when that was last read, or 0 */
} Gathered;

static double cpu_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

void loop_begin_turn(Loop *self) {
    self->turn += !self->has_deferred;
    self->spell += !self->has_deferred && !self->is_behind;
}

static inline bool is_out_of_time(Loop *self, Machine *machine, i64 link) {
    double turn_s = machine->turn == self->turn ? machine->turn_s : 0;
    double debt_s = machine->spell == self->spell ? machine->debt_s : 0;
    if ((link == RELEASED ? turn_s : debt_s) > MOST_RUN_S || turn_s > LONGEST_TURN_S)
        machine->deferred_until = self->turn + 1;
    return machine->deferred_until > self->turn;
}

/* Runs are timed by the wall clock, since the processor's takes a system call. That only checks long ones. */
static double start_timing(Gathered *gathered) {
    if (!gathered->cpu_s)
        gathered->cpu_s = cpu_clock();
    return monotonic_s();
}

/* Returns how long the run took. */
static double charge_time(Loop *self, Gathered *gathered, Rule *rule, double started_at, size_t bytes) {
    double run_s = monotonic_s() - started_at;
    if (run_s > SURELY_RUN_S) {
        double before_s = gathered->cpu_s;
        gathered->cpu_s = cpu_clock();
        run_s = Py_MIN(run_s, gathered->cpu_s - before_s);
    }
    Machine *machine = rule->machine;
    machine->turn_s = (machine->turn == self->turn ? machine->turn_s : 0) + run_s;
    machine->debt_s = Py_MAX((machine->spell == self->spell ? machine->debt_s : 0) + run_s - bytes * RUN_S_PER_BYTE, 0);
    machine->turn = self->turn;
    machine->spell = self->spell;
    if (rule->may_defer)
        rule->counts[RUN_US] += run_s * 1e6 + 0.5;
    return run_s;
}

static void note_run(Loop *self, Rule *rule) {
    if (rule->holder != NO_TAG && !is_among(self->ran, rule->holder))
        append(&self->ran, &rule->holder, sizeof rule->holder);
}

/* Does what `leave_segment` would, for the lanes from `first` on that take one exit with nothing to report.
 * Returns how many they were. */
static inline size_t leave_together(Loop *self, Gathered *gathered, size_t first) {
    Rule *rule = gathered->rules[first];
    const Packet *packets = gathered->packets;
    const u64 port = packets[first].port;
    Exit *exit = port < PASS_PORT ? find_exit(rule, port) : NULL;
    if (!exit || exit->outlet == NO_OUTLET || rule->is_sampled || gathered->excess_count)
        return 0;
    const i64 most_bytes = Py_MIN(Py_MIN(exit->most_bytes, rule->large_bytes), LARGEST_PACKET_BYTES);
    size_t end = first, bytes = 0;
    for (; end < gathered->count && gathered->rules[end] == rule && packets[end].port == port; end++) {
        if ((i64)packets[end].frame.length > most_bytes || (i64)packets[end].carried_bytes > self->most_carried_bytes)
            break;
        bytes += RECORD_HEADER_BYTES + packets[end].frame.length;
    }
    if (end == first)
        return 0;
    Outlet *outlet = outlet_of(self, exit);
    Origin *origin = (Origin *)extend(&outlet->origins, (end - first) * sizeof(Origin));
    for (const Label *label = gathered->labels + first; label < gathered->labels + end; label++) {
        take_mark(&rule->renumbering, label->mark);
        Mark mark = (i64)port == rule->ordered_group ? give_mark(&rule->renumbering) : (Mark){0};
        store_origin(origin++, (Origin){exit->group, rule->tag, label->revision, mark});
    }
    u8 *record = extend(&outlet->records, bytes);
    for (size_t lane = first; lane < end; lane++)
        record = write_record(record, exit->tag, packets[lane].frame);
    for (size_t at = 0; at < bytes; at += CACHE_LINE_BYTES) /* for the next lanes, while the segment runs */
        __builtin_prefetch(record + at, 1);
    mark_counted(self, rule);
    rule->counts[RAN] += end - first;
    exit->departures += end - first;
    return end - first;
}

static void run(Loop *self, Gathered *gathered, u64 now_us) {
    double started_at = start_timing(gathered);
    gathered->rules[0]->machine->revision = gathered->revision;
    machine_run(gathered->rules[0]->machine, gathered->packets, gathered->count, now_us);
    for (size_t lane = 0, left; lane < gathered->count; lane += Py_MAX(left, 1)) {
        if ((left = leave_together(self, gathered, lane)))
            continue;
        take_mark(&gathered->rules[lane]->renumbering, gathered->labels[lane].mark);
        leave_segment(self, gathered->rules[lane], gathered->packets[lane], gathered->came[lane], gathered->labels[lane]);
    }
    double run_s = charge_time(self, gathered, gathered->rules[0], started_at, gathered->bytes);
    self->excess_s += gathered->excess_count ? run_s : 0;
    gathered->count = gathered->excess_count = gathered->bytes = 0;
    note_run(self, gathered->rules[0]);
}

static bool spend(Allowance *self, size_t length, u64 now_us, bool is_copy) {
    double brought_s = is_copy ? 0 : Py_MIN(self->saved_s, self->packet_s);
    double earned_s = (now_us - self->refilled_us) * 1e-6 + brought_s;
    double unused_s = self->pps ? Py_MAX(self->packets / self->pps + earned_s - BURST_S, 0) : 0;
    self->refilled_us = now_us;
    self->saved_s = Py_MIN(self->saved_s - brought_s + unused_s, MOST_SAVED_S);
    self->packets = Py_MIN(self->packets + earned_s * self->pps, BURST_S * self->pps);
    self->bytes = Py_MIN(self->bytes + earned_s * self->bytes_per_s, BURST_S * self->bytes_per_s);
    if (self->packets < 1 || self->bytes < length)
        return false;
    self->packets -= 1;
    self->bytes -= length;
    return true;
}

static void run_with_copies(Loop *self, Rule *rule, Frame frame, Label label, u64 revision, u64 now_us) {
    Machine *machine = rule->machine;
    Packet packet = {.port = rule->in_port, .frame = frame};
    double started_s = label.excess ? cpu_clock() : 0;
    machine->revision = revision;
    machine_run(machine, &packet, 1, now_us);
    note_run(self, rule);
    take_mark(&rule->renumbering, label.mark);
    for (bool is_copy = false;; is_copy = true) {
        size_t length = packet.port == NO_PORT ? 0 : packet.frame.length;
        bool is_over = !label.excess && !spend(&machine->allowance, length, now_us, is_copy);
        if (is_over && is_copy)
            label.excess = EXCESS, started_s = cpu_clock();
        leave_segment(self, rule, packet, frame, label);
        if (!*machine->waiting_copies || (label.excess && self->excess_s + cpu_clock() - started_s > MOST_EXCESS_S))
            break;
        packet = (Packet){.frame = frame};
        machine_run_copy(machine, &packet);
        count(self, rule, REPLICATED);
    }
    rule->counts[REPLICATED] += *machine->waiting_copies;
    rule->counts[OVER_DEMAND] += *machine->waiting_copies;
    keep_count(rule, REPLICATED, *machine->waiting_copies);
    keep_count(rule, OVER_DEMAND, *machine->waiting_copies);
    self->has_dropped |= *machine->waiting_copies > 0;
    if (label.excess)
        self->excess_s += cpu_clock() - started_s;
}

static inline bool is_in_order(Loop *self, Rule *rule, Mark mark, Frame frame) {
    MarkTable *tables = (MarkTable *)self->mark_tables.bytes;
    if (rule->sees_flows && rule->table_count)
        return admit_by_flow(tables, rule->tables, rule->table_count, mark, flow_hash(frame));
    for (size_t i = 0; i < rule->table_count; i++)
        if (!admit_mark(tables + rule->tables[i], mark, rule->earlier_passes))
            return false;
    return true;
}

static void show_queues(Loop *self, Rule *rule, i64 link) {
    Region queues = rule->machine->queues;
    for (size_t i = rule->exit_count; i--;) { /* A group's first exit comes before its backups, and must win. */
        Exit *exit = &rule->exits[i];
        if ((u64)exit->group < queues.length / sizeof(Queue) && exit->outlet < GATE_OUTLETS)
            ((Queue *)queues.bytes)[exit->group] = self->queue_between(self->datapath, link, exit->outlet);
    }
}

/* A batch is read in *runs*: records in a row that have one tag, and so one rule, one revision and one lane. */
typedef struct {
    i64 link;
    u64 now_us;
    Reader reader;
    Rule *shown; /* the one whose queues a machine was last given */
    Gathered gathered;
} Batch;

static inline bool peek_in_run(const Reader *reader, u32 run_tag, Frame *packet) {
    u32 tag;
    return peek(reader, &tag, packet) && tag == run_tag && !is_marker(tag, *packet);
}

/* Passes a run on, many records in each copy. Returns how many packets it had. */
static size_t forward_run(Loop *self, Batch *batch, Rule *rule, u32 tag, Label label) {
    enum { MOST_AT_ONCE = 32 };
    Reader reader = batch->reader;
    Exit *exit = find_exit(rule, 0);
    const bool goes_in_bulk = exit && exit->outlet != NO_OUTLET && !rule->is_sampled;
    const i64 most_bytes = goes_in_bulk ? Py_MIN(exit->most_bytes, LARGEST_PACKET_BYTES) : -1;
    size_t total = 0;
    for (Frame frame; peek_in_run(&reader, tag, &frame);) {
        const u8 *start = reader.at;
        u32 lengths[MOST_AT_ONCE], count = 0;
        while (count < MOST_AT_ONCE && peek_in_run(&reader, tag, &frame) && (i64)frame.length <= most_bytes) {
            lengths[count++] = frame.length;
            pass(&reader, frame);
        }
        if (!count) {
            if (rule->is_sampled)
                sample(self, rule, SAMPLE_ARRIVAL, frame);
            leave(self, rule, exit, frame, label);
            pass(&reader, frame);
            label.mark = following(label.mark), total++;
            continue;
        }
        Outlet *outlet = outlet_of(self, exit);
        u8 *record = memcpy(extend(&outlet->records, reader.at - start), start, reader.at - start);
        Origin *origins = (Origin *)extend(&outlet->origins, count * sizeof(Origin));
        const Origin origin = {exit->group, rule->tag, label.revision, {0}};
        const u32 next_tag = exit->tag | label.excess;
        for (size_t i = 0; i < count; i++, label.mark = following(label.mark)) {
            write_header(record, next_tag, lengths[i]);
            record += RECORD_HEADER_BYTES + lengths[i];
            store_origin(origins + i, (Origin){origin.group, origin.tag, origin.revision, label.mark});
        }
        outlet->excess_bytes += next_tag & EXCESS ? reader.at - start : 0;
        exit->departures += count;
        total += count;
    }
    batch->reader = reader;
    return total;
}

/* Counts or defers a packet that its segment may not run now, and then returns false. */
static inline Py_ALWAYS_INLINE bool may_run(Loop *self, Rule *rule, i64 link, Frame frame, Label label, bool is_too_late) {
    if (label.excess && (rule->sheds_excess || self->excess_s > MOST_EXCESS_S))
        count(self, rule, OVER_DEMAND);
    else if (rule->may_defer && is_out_of_time(self, rule->machine, link)) {
        put_out(self, rule, &(Exit){.outlet = DEFERRED_OUTLET, .tag = rule->tag}, frame, label);
        self->has_deferred = true;
    } else if (is_too_late)
        count(self, rule, TOO_LATE);
    else if (!is_in_order(self, rule, label.mark, frame))
        count(self, rule, OVERTAKEN);
    else
        return true;
    return false;
}

/* Gathers a run for its segment, which runs whenever the lanes are full. Returns how many packets it had. */
static size_t gather_run(Loop *self, Batch *batch, Rule *rule, u32 tag, Label label) {
    Reader reader = batch->reader;
    Gathered *gathered = &batch->gathered;
    Machine *machine = rule->machine;
    u64 revision;
    const bool is_too_late = !choose_revision(machine, label.revision, rule->in_port != PASS_PORT, &revision);
    size_t total = 0;
    for (Frame frame; peek_in_run(&reader, tag, &frame); label.mark = following(label.mark), total++) {
        pass(&reader, frame);
        if (!may_run(self, rule, batch->link, frame, label, is_too_late))
            continue;
        if (gathered->count && (gathered->count == LANES || gathered->rules[0]->machine != machine ||
                                gathered->revision != revision || rule->is_sampled))
            run(self, gathered, batch->now_us);
        if (rule->is_sampled)
            sample(self, rule, SAMPLE_ARRIVAL, frame);
        if (machine->queues.length && self->queue_between && rule != batch->shown) {
            if (gathered->count)
                run(self, gathered, batch->now_us);
            show_queues(self, batch->shown = rule, batch->link);
        }
        if (machine->waiting_copies) {
            double started_at = start_timing(gathered);
            run_with_copies(self, rule, frame, (Label){label.excess, revision, label.mark}, revision, batch->now_us);
            charge_time(self, gathered, rule, started_at, frame.length);
            continue;
        }
        const size_t lane = gathered->count++; /* Its fields are stored one by one, as an origin's are. */
        gathered->revision = revision;
        gathered->bytes += frame.length;
        gathered->excess_count += label.excess != 0;
        gathered->packets[lane].port = rule->in_port;
        gathered->packets[lane].frame.bytes = gathered->came[lane].bytes = frame.bytes;
        gathered->packets[lane].frame.length = gathered->came[lane].length = frame.length;
        Label *kept = &gathered->labels[lane];
        kept->excess = label.excess, kept->revision = revision;
        kept->mark.lane = label.mark.lane, kept->mark.number = label.mark.number;
        gathered->rules[lane] = rule;
    }
    batch->reader = reader;
    return total;
}

void loop_process(Loop *self, i64 link, Frame records) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    Batch batch;
    batch.now_us = (now.tv_sec * 1000000 + now.tv_nsec / 1000 + clock_lead_us) & ((1ull << 48) - 1);
    batch.link = link, batch.reader = reader_of(records), batch.shown = NULL;
    Gathered *gathered = &batch.gathered;
    gathered->count = gathered->excess_count = gathered->bytes = gathered->cpu_s = 0;
    Markers *markers = markers_of(self, link);
    Frame frame;
    for (u32 tag; peek(&batch.reader, &tag, &frame);) {
        if (is_marker(tag, frame)) {
            read_marker(markers, frame);
            pass(&batch.reader, frame);
            continue;
        }
        Rule *rule = *find_rule(self, tag & ~EXCESS);
        u64 *arrivals = arrivals_from(rule, link);
        size_t packets = 1;
        if (!arrivals) {
            count(self, &self->untagged, UNKNOWN_TAG);
            pass(&batch.reader, frame);
        } else {
            mark_counted(self, rule);
            if (!rule->machine && gathered->count)
                run(self, gathered, batch.now_us);
            packets = (rule->machine ? gather_run : forward_run)(self, &batch, rule, tag, next_label(markers, tag));
            *arrivals += packets;
        }
        count_arrivals(markers, tag, packets);
    }
    if (gathered->count)
        run(self, gathered, batch.now_us);
    if (batch.reader.at < batch.reader.end)
        count(self, &self->untagged, MALFORMED);
}
