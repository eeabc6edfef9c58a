/* Maximises the least of some weighted sums of literals, under clauses. maximum.py is its interface.
 *
 * It is a conflict-driven solver with clause learning. Each sum must reach a target, which rises past every
 * solution that is found. A clause learned under one target holds under all higher ones, so when the clauses
 * contradict each other, the last solution is the best. The same problem always gives the same answer.
 *
 * Variable v has the literals 2v and, negated, 2v + 1. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { MAX_SUMS = 4, RESTART_CONFLICTS = 100 };
enum { UNSET, HOLDS, FAILS };
/* A clause lies in the arena as its size, the next clause that watches each of its first two literals, and
 * its literals. A reason is a clause's place there, or ~j for sum j, or NONE for a decision. */
enum { SIZE, NEXT, LITERALS = NEXT + 2, NONE = 0 };
#define VARIABLE(s, literal) (&(s)->variable[(literal) >> 1])

typedef struct { int64_t literal, weight; } Addend;
/* `most` is the sum if all addends hold, and `possible` if all hold that do not fail yet. */
typedef struct { const Addend *addend; int count; int64_t most, possible; } Sum;
typedef struct { double activity; int level, reason, position, heap_place, phase; bool is_seen, is_summed; } Variable;
typedef struct {
    int variables, sums, assigned, propagated, level, heap_size;
    Variable *variable;
    Sum sum[MAX_SUMS];
    int64_t target, (*weight)[MAX_SUMS];
    uint8_t *truth;
    int *watcher, *trail, *heap, *learned, *explanation, *arena;
    size_t used, capacity;
    double bump;
} Solver;

/* The heap of variables to decide, by activity. It counts from 1, and place 0 means that one is not in it. */

static void put(Solver *s, int variable, int place) { s->heap[place] = variable, s->variable[variable].heap_place = place; }
static double activity_at(const Solver *s, int place) { return s->variable[s->heap[place]].activity; }

static void sift_up(Solver *s, int variable, int place) {
    for (; place > 1 && activity_at(s, place / 2) < s->variable[variable].activity; place /= 2)
        put(s, s->heap[place / 2], place);
    put(s, variable, place);
}

static int most_active(Solver *s) {
    int top = s->heap[1], last = s->heap[s->heap_size--], place = 1;
    for (int child; (child = 2 * place) <= s->heap_size; place = child) {
        child += child < s->heap_size && activity_at(s, child + 1) > activity_at(s, child);
        if (activity_at(s, child) <= s->variable[last].activity) break;
        put(s, s->heap[child], place);
    }
    put(s, last, place);
    s->variable[top].heap_place = 0;
    return top;
}

/* The trail */

static void assign(Solver *s, int literal, int reason) {
    Variable *v = VARIABLE(s, literal);
    s->truth[literal] = HOLDS, s->truth[literal ^ 1] = FAILS;
    v->level = s->level, v->reason = reason, v->position = s->assigned;
    s->trail[s->assigned++] = literal;
    for (int j = 0; v->is_summed && j < s->sums; j++) s->sum[j].possible -= s->weight[literal ^ 1][j];
}

static void backtrack(Solver *s, int level) {
    while (s->assigned && VARIABLE(s, s->trail[s->assigned - 1])->level > level) {
        int literal = s->trail[--s->assigned];
        Variable *v = VARIABLE(s, literal);
        s->truth[literal] = s->truth[literal ^ 1] = UNSET;
        for (int j = 0; v->is_summed && j < s->sums; j++) s->sum[j].possible += s->weight[literal ^ 1][j];
        if (!v->is_summed) v->phase = literal & 1;
        if (!v->heap_place) sift_up(s, literal >> 1, ++s->heap_size);
    }
    if (s->propagated > s->assigned) s->propagated = s->assigned;
    s->level = level;
}

/* Returns the place of a clause of two or more literals, or NONE if there is no memory for it. */
static int add_clause(Solver *s, const int *literals, int size) {
    size_t place = s->used;
    if ((s->used += LITERALS + size) > s->capacity) {
        int *larger = s->used < INT_MAX ? realloc(s->arena, (s->capacity = 2 * s->used) * sizeof(int)) : NULL;
        if (!larger) return NONE;
        s->arena = larger;
    }
    int *clause = s->arena + place;
    clause[SIZE] = size;
    memcpy(clause + LITERALS, literals, size * sizeof(int));
    for (int i = 0; i < 2; i++) clause[NEXT + i] = s->watcher[literals[i]], s->watcher[literals[i]] = place;
    return place;
}

/* Propagation. Each function returns the reason of a conflict, or NONE. */

static int visit_watchers(Solver *s, int failed) {
    for (int *link = &s->watcher[failed]; *link;) {
        int place = *link, *clause = s->arena + place, *literal = clause + LITERALS;
        int own = literal[1] == failed, other = literal[!own], spare = 2;
        if (s->truth[other] != HOLDS) {
            while (spare < clause[SIZE] && s->truth[literal[spare]] == FAILS) spare++;
            if (spare < clause[SIZE]) {
                literal[own] = literal[spare], literal[spare] = failed;
                *link = clause[NEXT + own];
                clause[NEXT + own] = s->watcher[literal[own]], s->watcher[literal[own]] = place;
                continue;
            }
            if (s->truth[other] == FAILS) return place;
            assign(s, other, place);
        }
        link = &clause[NEXT + own];
    }
    return NONE;
}

static int propagate(Solver *s) {
    do {
        while (s->propagated < s->assigned) {
            int conflict = visit_watchers(s, s->trail[s->propagated++] ^ 1);
            if (conflict) return conflict;
        }
        for (int j = 0; j < s->sums; j++) {
            const Sum *sum = &s->sum[j];
            if (sum->possible < s->target) return ~j;
            for (int i = 0; i < sum->count && sum->possible - sum->addend[i].weight < s->target; i++)
                if (s->truth[sum->addend[i].literal] == UNSET) assign(s, sum->addend[i].literal, ~j);
        }
    } while (s->propagated < s->assigned);
    return NONE;
}

/* Learning */

/* Gives failed literals that force `forced`, or a conflict if that is -1. A clause has `forced` among them. */
static const int *explain(Solver *s, int reason, int forced, int *count) {
    if (reason > 0) return *count = s->arena[reason + SIZE], s->arena + reason + LITERALS;
    const Sum *sum = &s->sum[~reason];
    int64_t possible = sum->most - (forced < 0 ? 0 : s->weight[forced][~reason]);
    int before = forced < 0 ? s->assigned : VARIABLE(s, forced)->position;
    *count = 0;
    for (int i = 0; i < sum->count && possible >= s->target; i++) {
        int literal = sum->addend[i].literal;
        if (s->truth[literal] == FAILS && VARIABLE(s, literal)->position < before)
            s->explanation[(*count)++] = literal, possible -= sum->addend[i].weight;
    }
    return s->explanation;
}

/* Whether a literal of the new clause fails wherever its other literals do. */
static bool is_redundant(Solver *s, int literal) {
    int count, reason = VARIABLE(s, literal)->reason;
    if (reason == NONE) return false;
    for (const int *cause = explain(s, reason, literal ^ 1, &count); count--; cause++)
        if (!VARIABLE(s, *cause)->is_seen && VARIABLE(s, *cause)->level) return false;
    return true;
}

/* Resolves a conflict until one literal of its level is left, which comes first. Returns the clause's size. */
static int analyse(Solver *s, int reason) {
    int size = 1, open = 0, forced = -1, position = s->assigned, *learned = s->learned, count;
    do {
        for (const int *cause = explain(s, reason, forced, &count); count--; cause++) {
            Variable *v = VARIABLE(s, *cause);
            if (*cause == forced || v->is_seen || !v->level) continue;
            v->is_seen = true, v->activity += s->bump;
            if (v->heap_place) sift_up(s, *cause >> 1, v->heap_place);
            if (v->level == s->level) open++;
            else learned[size++] = *cause;
        }
        while (!VARIABLE(s, forced = s->trail[--position])->is_seen) continue;
        VARIABLE(s, forced)->is_seen = false, reason = VARIABLE(s, forced)->reason;
    } while (--open);
    learned[0] = forced ^ 1;
    int kept = 1;
    for (int i = 1; i < size; i++) {
        int literal = learned[i];
        if (!is_redundant(s, literal)) learned[i] = learned[kept], learned[kept++] = literal;
    }
    for (int i = 1; i < size; i++) VARIABLE(s, learned[i])->is_seen = false;
    return kept;
}

/* Returns false if there is no memory. */
static bool learn(Solver *s, int conflict) {
    int size = analyse(s, conflict), *learned = s->learned, level = 0, reason = NONE;
    for (int i = 1; i < size; i++) {
        int literal = learned[i];
        if (VARIABLE(s, literal)->level > level)
            level = VARIABLE(s, literal)->level, learned[i] = learned[1], learned[1] = literal;
    }
    backtrack(s, level);
    if (size > 1 && (reason = add_clause(s, learned, size)) == NONE) return false;
    assign(s, learned[0], reason);
    if ((s->bump *= 1.05) > 1e100) {
        for (int v = 0; v < s->variables; v++) s->variable[v].activity *= 1e-100;
        s->bump *= 1e-100;
    }
    return true;
}

/* The search */

typedef enum { PROVEN, CUT_SHORT, NO_MEMORY } Ending;

static Ending search(Solver *s, const int *given, const int *end, int64_t ceiling, long conflicts, char *best) {
    for (; given < end; given += 1 + *given) {
        if (*given > 1 && add_clause(s, given + 1, *given) == NONE) return NO_MEMORY;
        if (*given == 0 || (*given == 1 && s->truth[given[1]] == FAILS)) return PROVEN;
        if (*given == 1 && s->truth[given[1]] == UNSET) assign(s, given[1], NONE);
    }
    while (s->target <= ceiling) {
        int conflict = propagate(s);
        if (conflict) {
            if (!s->level) break;
            if (conflicts-- <= 0) return CUT_SHORT;
            if (!learn(s, conflict)) return NO_MEMORY;
            if (conflicts % RESTART_CONFLICTS == 0) backtrack(s, 0);
        } else if (s->assigned < s->variables) {
            int variable;
            while (s->truth[2 * (variable = most_active(s))] != UNSET) continue;
            s->level++;
            assign(s, 2 * variable + s->variable[variable].phase, NONE);
        } else {
            int64_t least = INT64_MAX;
            for (int j = 0; j < s->sums; j++) least = s->sum[j].possible < least ? s->sum[j].possible : least;
            for (int v = 0; v < s->variables; v++) best[v] = s->truth[2 * v] == HOLDS;
            backtrack(s, 0);
            s->target = least + 1;
        }
    }
    return PROVEN;
}

/* Python */

static bool read_sums(Solver *s, PyObject *sums) {
    for (int j = 0; j < s->sums; j++) {
        Sum *sum = &s->sum[j];
        Py_ssize_t bytes;
        long long most;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(sums, j), "Ly#", &most, &sum->addend, &bytes)) return false;
        sum->count = bytes / sizeof(Addend), sum->most = sum->possible = most;
        for (const Addend *each = sum->addend; each < sum->addend + sum->count; each++) {
            Variable *v = VARIABLE(s, each->literal);
            s->weight[each->literal][j] = each->weight;
            if (!v->is_summed) v->is_summed = true, v->phase = each->literal & 1, v->activity = each->weight * 1e-3;
        }
    }
    return true;
}

static PyObject *run(PyObject *Py_UNUSED(module), PyObject *args) {
    Solver s = {.used = 1, .target = 1, .bump = 1};
    const int *clauses;
    PyObject *sums, *result = NULL;
    Py_ssize_t bytes;
    long long ceiling;
    long conflicts;
    if (!PyArg_ParseTuple(args, "iy#O!Ll", &s.variables, &clauses, &bytes, &PyList_Type, &sums, &ceiling, &conflicts))
        return NULL;
    if (s.variables < 1 || (s.sums = PyList_GET_SIZE(sums)) < 1 || s.sums > MAX_SUMS)
        return PyErr_Format(PyExc_ValueError, "no variables or sums, or too many sums");
    size_t rows = s.variables + 1;
    char *best = calloc(rows, 1);
    int (*column)[rows] = calloc(6, sizeof *column);
    s.variable = calloc(rows, sizeof *s.variable), s.weight = calloc(2 * rows, sizeof *s.weight), s.truth = calloc(2 * rows, 1);
    if (!(best && column && s.variable && s.weight && s.truth)) PyErr_NoMemory();
    else if (read_sums(&s, sums)) {
        s.trail = column[0], s.heap = column[1], s.learned = column[2], s.explanation = column[3];
        s.watcher = column[4]; /* and the next, since it is by literal */
        for (int v = 0; v < s.variables; v++) sift_up(&s, v, ++s.heap_size);
        Ending ending = search(&s, clauses, clauses + bytes / sizeof(int), ceiling, conflicts, best);
        result = ending == NO_MEMORY ? PyErr_NoMemory() : Py_BuildValue(
            "Ly#O", (long long)s.target - 1, best, (Py_ssize_t)s.variables, ending == PROVEN ? Py_True : Py_False);
    }
    free(best), free(column), free(s.variable), free(s.weight), free(s.truth), free(s.arena);
    return result;
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, "See maximum.py."}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_maximum", .m_methods = methods};
PyMODINIT_FUNC PyInit__maximum(void) { return PyModule_Create(&module); }
