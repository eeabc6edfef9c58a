/* The annealer's inner loop. walk.py is its twin and its specification: read that first.
 * Both make the same draws and use only integers, so a seed gives the same result in each. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { MAX_SLOTS = 63, MAX_CLASSES = 32, MAX_STAGES = 64, MEMO_SIZE = 1 << 12, NO_CUT = -1, ANYWHERE = -1, SEED_TRIES = 64 };
enum { RELUCTANCE = 32, RELUCTANCE_LEVELS = 6, SIZE_LEVELS = 4, SMALLEST_GROUP = 16, GROUP_LEVELS = 4, EJECTIONS = 2, MOVE_KINDS = 8, TOTAL_RANK_BITS = 20 };
typedef uint64_t Slots;
/* Row i of a ragged table t is t[t[i]] up to t[t[i + 1]]. */
typedef const int32_t *Ragged;
#define EACH(item, table, row, step) \
    for (const int32_t *item = (table) + (table)[row], *end = (table) + (table)[(row) + 1]; item < end; item += (step))
#define EACH_SLOT(slot, set) for (Slots rest = (set), slot; rest && (slot = __builtin_ctzll(rest), 1); rest &= rest - 1)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define BIT(n) ((Slots)1 << (n))
#define LAST(set) (63 - __builtin_clzll(set))

typedef struct { int32_t stages, tables, sram, tcam, arrays; } Model;
typedef struct { int32_t sram, tcam, span, total_sram, repeatable; } Unit;
typedef struct { int32_t sram, tcam, units; uint64_t signature; } Load;
typedef struct { int64_t slot, reruns; Slots runs; } Place;
typedef struct { int64_t cost, rank, worst_bits; } Score;
typedef struct { int64_t cost, rank; } Kept;
/* A set of units or values is known by its signature: the exclusive or of each one's `mix`. */
typedef struct { uint64_t units, values_in, values_out; } Signatures;
typedef struct { const int64_t *at; Py_ssize_t bytes; } Scale;

typedef struct {
    int units, values, classes, slots, seeds;
    /* Adjacency */
    const Model *model;
    const Unit *unit;
    const int32_t *seed;
    /* A row of `classes` numbers for each value, and one for the overheads. */
    const int32_t *bits, *overhead;
    Ragged predecessors, successors, after, arrays, consumers, links, touches, writers, readers;
    /* Prices */
    Scale cut_cost, size_cost, count_cost, worst_rank, count_rank, allowances;
    const Kept *kept;
    Ragged kept_units, kept_in, kept_out;
    Signatures was[MAX_SLOTS];
    /* Where the walk is. A class's bits on a cut are the sum of its steps up to there. */
    uint64_t random, move;
    Place *place;
    Slots *life;
    Load load[MAX_SLOTS];
    int32_t steps[MAX_SLOTS + 1][MAX_CLASSES];
    uint64_t signature_steps[MAX_SLOTS + 1];
    /* What the present move has changed, so that it can be undone. `seen` holds a move's number. */
    uint64_t *stale, *unit_seen, *value_seen;
    int32_t *changed, *changed_values, changes, value_changes;
    Place *old_place;
    Slots *old_life;
    Load old_load[MAX_SLOTS];
    /* Scratch, and whether the sets of units with these signatures pack, in the lowest bit. */
    int32_t *queue, *members, *order, *stage;
    uint64_t memo[MEMO_SIZE];
} Walk;

static uint64_t mix(int index) {
    uint64_t x = index + 2;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

static int draw(Walk *w, int below) {
    w->random = w->random * 6364136223846793005 + 1442695040888963407;
    return (w->random >> 32) * below >> 32;
}

static int scale_length(Scale scale) { return scale.bytes / sizeof(int64_t); }
static int64_t read_scale(Scale scale, int index) { return scale.at[MIN(index, scale_length(scale) - 1)]; }
static int row_length(Ragged table, int row) { return table[row + 1] - table[row]; }

static int is_repeated(const Walk *w, int u) { return w->place[u].reruns == ANYWHERE; }

static Slots runs_of(const Walk *w, Ragged table, int row) {
    Slots runs = 0;
    EACH(unit, table, row, 1) runs |= w->place[*unit].runs;
    return runs;
}

static uint64_t signature_of(Ragged table, int row) {
    uint64_t signature = 0;
    EACH(index, table, row, 1) signature ^= mix(*index);
    return signature;
}

/* Bookkeeping */

static void add_load(Walk *w, int u, Slots runs, int sign) {
    EACH_SLOT(slot, runs) {
        w->load[slot].sram += sign * w->unit[u].total_sram;
        w->load[slot].tcam += sign * w->unit[u].tcam;
        w->load[slot].units += sign;
        w->load[slot].signature ^= mix(u);
    }
}

/* A value's life is the set of cuts that it crosses. Each stretch of it is a step up and a step down. */
static void add_life(Walk *w, int v, Slots life, int sign) {
    const int32_t *restrict bits = w->bits + v * w->classes;
    EACH_SLOT(slot, life ^ life << 1) {
        int32_t *restrict steps = w->steps[slot];
        if (sign > 0) for (int class = 0, classes = w->classes; class < classes; class++) steps[class] += bits[class];
        else for (int class = 0, classes = w->classes; class < classes; class++) steps[class] -= bits[class];
        w->signature_steps[slot] ^= mix(v);
        sign = -sign;
    }
}

static Slots life_of(const Walk *w, int v) {
    int writers = row_length(w->writers, v);
    if (writers && is_repeated(w, w->writers[w->writers[v]])) return 0;
    Slots written = writers ? runs_of(w, w->writers, v) : BIT(0), life = 0;
    if (writers > 1) written &= -written;
    EACH_SLOT(reader, runs_of(w, w->readers, v) & ~written & -(written & -written))
        life |= BIT(reader) - BIT(LAST(written & (BIT(reader) - 1)));
    return life;
}

static void remember(Walk *w, int u) {
    if (w->unit_seen[u] == w->move) return;
    if (!w->changes) memcpy(w->old_load, w->load, w->slots * sizeof(Load));
    w->unit_seen[u] = w->move;
    w->old_place[u] = w->place[u];
    w->changed[w->changes++] = u;
}

static void mark_stale(Walk *w, int u) { w->stale[u / 64] |= BIT(u % 64); }

/* From the last unit back, since a repeated one runs wherever its consumers do. */
static void refresh_runs(Walk *w) {
    for (int word = w->units / 64; word >= 0; word--) while (w->stale[word]) {
        int u = 64 * word + 63 - __builtin_clzll(w->stale[word]);
        w->stale[word] ^= BIT(u % 64);
        Place *place = &w->place[u];
        Slots runs = BIT(place->slot);
        if (place->reruns) {
            Slots sites = runs | (place->reruns & -runs), readers = runs_of(w, w->consumers, u);
            runs = readers & sites;
            EACH_SLOT(reader, readers & ~sites) runs |= BIT(LAST(sites & (BIT(reader) - 1)));
        }
        if (runs == place->runs) continue;
        remember(w, u);
        add_load(w, u, place->runs & ~runs, -1);
        add_load(w, u, runs & ~place->runs, 1);
        place->runs = runs;
        EACH(earlier, w->predecessors, u, 1) if (w->place[*earlier].reruns) mark_stale(w, *earlier);
    }
}

static void refresh_lives(Walk *w) {
    for (int i = 0; i < w->changes; i++) {
        int u = w->changed[i];
        if (w->place[u].runs != w->old_place[u].runs) EACH(v, w->touches, u, 1) {
            if (w->value_seen[*v] == w->move) continue;
            w->value_seen[*v] = w->move;
            Slots old = w->life[*v], life = life_of(w, *v);
            if (life == old) continue;
            w->changed_values[w->value_changes++] = *v;
            w->old_life[*v] = old;
            add_life(w, *v, old, -1);
            add_life(w, *v, w->life[*v] = life, 1);
        }
    }
}

static void undo(Walk *w) {
    for (int i = 0; i < w->changes; i++) w->place[w->changed[i]] = w->old_place[w->changed[i]];
    for (int i = 0; i < w->value_changes; i++) {
        int v = w->changed_values[i];
        add_life(w, v, w->life[v], -1);
        add_life(w, v, w->life[v] = w->old_life[v], 1);
    }
    if (w->changes) memcpy(w->load, w->old_load, w->slots * sizeof(Load));
}

static Score score(const Walk *w) {
    int32_t bits[MAX_SLOTS], sums[MAX_CLASSES], last = w->slots - 1;
    while (!w->load[last].units) last--;
    memcpy(sums, w->overhead, w->classes * sizeof *sums);
    for (int slot = 0; slot < last; slot++) {
        if (slot && !w->load[slot].units) continue;
        int32_t most = 0;
        for (int class = 0; class < w->classes; class++) {
            sums[class] += w->steps[slot][class];
            most = MAX(most, sums[class]);
        }
        bits[slot] = most;
    }
    int64_t cost = 0, rank = 0, segments = 0, worst = 0, total = 0;
    uint64_t live = 0, values_in = mix(NO_CUT);
    for (int slot = 0; slot < w->slots; slot++) {
        const Load *load = &w->load[slot];
        const Signatures *was = &w->was[slot];
        live ^= w->signature_steps[slot];
        uint64_t values_out = slot == last ? mix(NO_CUT) : live;
        int recut = load->units && (values_in != was->values_in || values_out != was->values_out);
        int changes = recut + (load->signature != was->units);
        cost += changes * w->kept[slot].cost, rank += changes ? w->kept[slot].rank : 0;
        if (!load->units) continue;
        int bits_out = slot == last ? 0 : bits[slot];
        cost += read_scale(w->size_cost, load->units) + read_scale(w->cut_cost, bits_out);
        segments++, worst = MAX(worst, bits_out), total += bits_out, values_in = values_out;
    }
    rank += read_scale(w->worst_rank, worst) + read_scale(w->count_rank, segments);
    return (Score){cost + read_scale(w->count_cost, segments), (rank << TOTAL_RANK_BITS) + total, worst};
}

/* Packing */

static int take_arrays(const Walk *w, int count, int32_t *sram) {
    int32_t taken[MAX_STAGES] = {0};
    for (int i = 0; i < count; i++) EACH(blocks, w->arrays, w->members[i], 1) {
        int stage = w->model->stages - 1;
        while (stage >= 0 && (taken[stage] == w->model->arrays || sram[stage] < *blocks)) stage--;
        if (stage < 0) return 0;
        taken[stage]++;
        sram[stage] -= *blocks;
    }
    return 1;
}

static int order_by_chain(Walk *w, int count) {
    int32_t *length = w->stage, starts[MAX_STAGES + 2] = {0}, stages = w->model->stages;
    for (int i = 0; i < count; i++) length[w->members[i]] = 0;
    for (int i = count - 1; i >= 0; i--) {
        int u = w->members[i];
        length[u] += MAX(0, w->unit[u].span - 1);
        if (length[u] > stages) return 0;
        starts[stages - length[u] + 1]++;
        EACH(edge, w->after, u, 2) length[edge[0]] = MAX(length[edge[0]], length[u] + edge[1]);
    }
    for (int rank = 0; rank < stages; rank++) starts[rank + 1] += starts[rank];
    for (int i = 0; i < count; i++) w->order[starts[stages - length[w->members[i]]]++] = w->members[i];
    return 1;
}

static int packs(Walk *w, int slot) {
    int count = 0, stages = w->model->stages;
    for (int u = 0; u < w->units; u++) {
        w->members[count] = u;
        count += w->place[u].runs >> slot & 1;
    }
    int32_t tables[MAX_STAGES], sram[MAX_STAGES], tcam[MAX_STAGES];
    for (int s = 0; s < stages; s++) tables[s] = w->model->tables, sram[s] = w->model->sram, tcam[s] = w->model->tcam;
    if (!order_by_chain(w, count) || !take_arrays(w, count, sram)) return 0;
    for (int i = 0; i < count; i++) {
        int u = w->order[i], s = 0, sram_left = w->unit[u].sram, tcam_left = w->unit[u].tcam;
        EACH(edge, w->after, u, 2) if (w->place[edge[0]].runs >> slot & 1) s = MAX(s, w->stage[edge[0]] + edge[1]);
        for (int started = 0; w->unit[u].span; s++) {
            if (s >= stages || (started && !tables[s])) return 0;
            int sram_here = MIN(sram_left, sram[s]), tcam_here = MIN(tcam_left, tcam[s]);
            if (!started && !(tables[s] && (sram_here || tcam_here || !(sram_left || tcam_left)))) continue;
            started = 1;
            tables[s]--, sram[s] -= sram_here, tcam[s] -= tcam_here;
            sram_left -= sram_here, tcam_left -= tcam_here;
            if (!sram_left && !tcam_left) break;
        }
        w->stage[u] = s;
    }
    return 1;
}

static int packs_memoised(Walk *w, int slot) {
    uint64_t key = w->load[slot].signature | 1, *known = &w->memo[key / 2 % MEMO_SIZE];
    if ((*known | 1) != key) *known = key - !packs(w, slot);
    return *known & 1;
}

static int overfull(const Walk *w, int slot) {
    const Model *model = w->model;
    return w->load[slot].sram > model->stages * model->sram || w->load[slot].tcam > model->stages * model->tcam;
}

/* Moves */

static void join(Walk *w, int u, int target, int *queued) {
    remember(w, u);
    w->place[u].slot = target;
    w->queue[(*queued)++] = u;
}

static int can_follow(const Walk *w, int u, int target) {
    if (w->unit[u].span || w->place[u].slot <= target) return 0;
    EACH(earlier, w->predecessors, u, 1) if (w->place[*earlier].slot > target) return 0;
    return 1;
}

static int shift(Walk *w, int seed, int target) {
    int source = w->place[seed].slot, direction = target > source ? 1 : -1, queued = 0;
    int reluctance = RELUCTANCE << draw(w, RELUCTANCE_LEVELS);
    int sram = w->model->stages * w->model->sram >> draw(w, SIZE_LEVELS);
    int most_units = SMALLEST_GROUP << 2 * draw(w, GROUP_LEVELS);
    if (target == source || target < 0 || target >= w->slots || w->kept[target].cost) return 0;
    join(w, seed, target, &queued);
    for (int i = 0; i < queued; i++) {
        int u = w->queue[i];
        if ((sram -= w->unit[u].total_sram) < 0 || queued > most_units) return 0;
        EACH(other, direction > 0 ? w->successors : w->predecessors, u, 1)
            if ((target - w->place[*other].slot) * direction > 0) join(w, *other, target, &queued);
        if (!is_repeated(w, u)) EACH(link, w->links, u, 2) {
            const Place *other = &w->place[link[0]];
            int on_the_way = (target - other->slot) * direction > 0 && (other->slot - source) * direction >= 0;
            if (on_the_way && !is_repeated(w, link[0]) && draw(w, reluctance) < link[1]) join(w, link[0], target, &queued);
        }
    }
    if (direction < 0 && draw(w, 2)) for (int i = 0; i < queued; i++) EACH(later, w->successors, w->queue[i], 1)
        if (can_follow(w, *later, target)) join(w, *later, target, &queued);
    for (int i = 0; i < queued; i++) mark_stale(w, w->queue[i]);
    refresh_runs(w);
    return 1;
}

static int choose_target(Walk *w, int u) {
    int kind = draw(w, 6), links = row_length(w->links, u) / 2;
    if (kind < 3 && links) return w->place[w->links[w->links[u] + 2 * draw(w, links)]].slot;
    if (kind < 4) return draw(w, w->slots);
    int step = kind == 4 ? -1 : 1;
    for (int slot = w->place[u].slot + step; 0 <= slot && slot < w->slots; slot += step)
        if (w->load[slot].units) return slot;
    return w->place[u].slot + step;
}

static void set_reruns(Walk *w, int u, int64_t reruns) {
    remember(w, u);
    Place *place = &w->place[u];
    if (is_repeated(w, u)) {
        place->slot = w->slots;
        EACH(later, w->successors, u, 1) place->slot = MIN(place->slot, w->place[*later].slot);
        reruns &= place->runs;
    }
    place->reruns = reruns;
    mark_stale(w, u);
    refresh_runs(w);
}

static int random_input(Walk *w, int u) {
    int inputs = row_length(w->predecessors, u);
    return inputs ? w->predecessors[w->predecessors[u] + draw(w, inputs)] : u;
}

static void add_reruns(Walk *w, int u, int64_t reruns) {
    for (;; u = random_input(w, u)) {
        if (w->unit[u].repeatable && !is_repeated(w, u)) set_reruns(w, u, w->place[u].reruns | reruns);
        if (draw(w, 2)) return;
    }
}

static int toggle_input(Walk *w, int reader) {
    int u = random_input(w, reader);
    Slots here = BIT(LAST(w->place[reader].runs));
    if (u == reader || !w->unit[u].repeatable || w->place[u].runs == here) return 0;
    if (w->place[u].runs & here) set_reruns(w, u, w->place[u].reruns & ~here);
    else add_reruns(w, u, here);
    return 1;
}

static int propose(Walk *w) {
    int u = w->seed[draw(w, w->seeds)];
    for (int n = 0; n < SEED_TRIES && w->kept[LAST(w->place[u].runs)].cost; n++) u = w->seed[draw(w, w->seeds)];
    int source = w->place[u].slot, kind = draw(w, MOVE_KINDS);
    if (kind == 0) return toggle_input(w, u);
    if (is_repeated(w, u)) return set_reruns(w, u, 0), 1;
    if (kind == 1 && w->unit[u].repeatable) return add_reruns(w, u, ANYWHERE), 1;
    if (w->kept[source].cost || !shift(w, u, choose_target(w, u))) return 0;
    for (int n = 0; n < EJECTIONS && overfull(w, w->place[u].slot); n++) {
        int crowded = w->place[u].slot;
        do u = draw(w, w->units); while (w->place[u].slot != crowded);
        if (!shift(w, u, draw(w, 2) ? source : choose_target(w, u))) return 0;
    }
    return 1;
}

static Slots stayed(const Walk *w, int u) {
    return w->place[u].runs & (w->unit_seen[u] == w->move ? w->old_place[u].runs : ~(Slots)0);
}

/* The slots that have gained a table, or glue that may link two of their tables. */
static Slots under_strain(const Walk *w) {
    Slots tables = 0, fed = 0, feeding = 0;
    for (int i = 0; i < w->changes; i++) {
        int u = w->changed[i];
        Slots gained = w->place[u].runs & ~w->old_place[u].runs;
        if (w->unit[u].span) tables |= gained;
        else if (gained) {
            EACH(earlier, w->predecessors, u, 1) fed |= gained & stayed(w, *earlier);
            EACH(later, w->successors, u, 1) feeding |= gained & stayed(w, *later);
        }
    }
    return tables | (fed & feeding);
}

static int try_move(Walk *w, Score *current) {
    if (!propose(w)) return 0;
    Slots gained = 0;
    for (int i = 0; i < w->changes; i++) gained |= w->place[w->changed[i]].runs & ~w->old_place[w->changed[i]].runs;
    EACH_SLOT(slot, gained) if (overfull(w, slot)) return 0;
    refresh_lives(w);
    Score next = score(w);
    if (next.cost - current->cost > w->allowances.at[draw(w, scale_length(w->allowances))]) return 0;
    EACH_SLOT(slot, gained & under_strain(w)) if (!packs_memoised(w, slot)) return 0;
    *current = next;
    return 1;
}

static void save(const Walk *w, int64_t *state) {
    for (int u = 0; u < w->units; u++) state[u] = w->place[u].slot, state[w->units + u] = w->place[u].reruns;
}

static Score walk(Walk *w, const int64_t *start, long moves, int64_t *last, int64_t *best, Score *best_score) {
    for (int u = 0; u < w->units; u++) w->place[u] = (Place){start[u], start[w->units + u], 0};
    for (int slot = 0; slot < w->slots; slot++)
        w->was[slot] = (Signatures){
            signature_of(w->kept_units, slot), signature_of(w->kept_in, slot), signature_of(w->kept_out, slot)};
    w->move++;
    for (int u = 0; u < w->units; u++) mark_stale(w, u);
    refresh_runs(w);
    for (int v = 0; v < w->values; v++) add_life(w, v, w->life[v] = life_of(w, v), 1);
    Score current = score(w);
    *best_score = current;
    save(w, best);
    while (moves--) {
        w->move++;
        w->changes = w->value_changes = 0;
        if (!try_move(w, &current)) undo(w);
        else if (current.rank < best_score->rank) *best_score = current, save(w, best);
    }
    save(w, last);
    return current;
}

/* Python */

static PyObject *run(PyObject *Py_UNUSED(module), PyObject *args) {
    Walk w = {0};
    const int64_t *start;
    Py_ssize_t unit_bytes, seed_bytes, value_bytes, overhead_bytes, kept_bytes, ignored;
    long moves;
#define ROWS(name) &w.name, &ignored
#define SCALE(name) &w.name.at, &w.name.bytes
    if (!PyArg_ParseTuple(args, "(y#y#y#" "y#y#y#y#y#" "y#y#y#y#)" "(y#y#)" "(y#y#y#y#y#y#y#y#y#y#)" "y#lK",
            ROWS(model), &w.unit, &unit_bytes, &w.seed, &seed_bytes,
            ROWS(predecessors), ROWS(successors), ROWS(after), ROWS(arrays), ROWS(consumers),
            ROWS(links), ROWS(touches), ROWS(writers), ROWS(readers),
            &w.bits, &value_bytes, &w.overhead, &overhead_bytes,
            SCALE(cut_cost), SCALE(size_cost), SCALE(count_cost), SCALE(worst_rank), SCALE(count_rank),
            SCALE(allowances), &w.kept, &kept_bytes, ROWS(kept_units), ROWS(kept_in), ROWS(kept_out),
            &start, &ignored, &moves, &w.random))
        return NULL;
    w.units = unit_bytes / sizeof(Unit), w.values = value_bytes / MAX(1, overhead_bytes);
    w.classes = overhead_bytes / sizeof(int32_t), w.slots = kept_bytes / sizeof(Kept), w.seeds = seed_bytes / sizeof(int32_t);
    if (!w.units || !w.seeds || !w.classes || w.slots > MAX_SLOTS || w.classes > MAX_CLASSES || w.model->stages > MAX_STAGES)
        return PyErr_Format(PyExc_ValueError, "no units or classes, or too many slots, classes or stages");

    /* One allocation, with a column wide enough for the largest element for each array. */
    enum { COLUMNS = 15 };
    size_t rows = MAX(w.units, w.values) + 1;
    Place (*column)[rows] = calloc(COLUMNS, sizeof *column);
    if (!column) return PyErr_NoMemory();
    w.unit_seen = (void *)column[0], w.value_seen = (void *)column[1], w.place = column[2], w.old_place = column[3];
    w.life = (void *)column[4], w.old_life = (void *)column[5], w.changed = (void *)column[6];
    w.changed_values = (void *)column[7], w.queue = (void *)column[8], w.order = (void *)column[9];
    w.stage = (void *)column[10], w.members = (void *)column[11], w.stale = (void *)column[14];
    int64_t *last = (void *)column[12], *best = (void *)column[13];
    Score at_last, at_best;
    Py_BEGIN_ALLOW_THREADS
    at_last = walk(&w, start, moves, last, best, &at_best);
    Py_END_ALLOW_THREADS
    Py_ssize_t size = 2 * w.units * sizeof(int64_t);
    PyObject *result = Py_BuildValue("y#LLy#LL", last, size, (long long)at_last.worst_bits, (long long)at_last.rank,
        best, size, (long long)at_best.worst_bits, (long long)at_best.rank);
    free(column);
    return result;
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, "See walk.py."}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_walk", .m_methods = methods};
PyMODINIT_FUNC PyInit__walk(void) { return PyModule_Create(&module); }
