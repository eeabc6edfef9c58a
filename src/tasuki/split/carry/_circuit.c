/* Works out the conditions of one link. Read conditions.py first. tests/split/plain_conditions.py is the same in Python.
 *
 * A condition on a fact is found by asking *questions* about the fact's operands, down to what a link can test.
 * One cut of a long program asks ten thousand. Gates, terms and sets of values are all known by their numbers. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <setjmp.h>
#include <stdint.h>

/* Conditions cost time for every packet, so one with more than MOST_GATES is assumed to hold. A condition on a
 * selection that takes more than FEW_GATES goes by its arms alone, if they say anything. */
enum { FEW_GATES = 16, MOST_GATES = 48 };
enum { ALL, ANY, NOT_GATE, TEST };
enum { ALWAYS = ALL, NEVER = ANY }; /* The first two gates have no operands. */
enum { NO_VALUES, ZERO, FIRST_VALUES };
enum { CONST, SELECT, AND, OR, NOT, AMONG, OTHER };
enum { INDEX = OTHER, KIND, ONES, OPERANDS, VALUE, VALUES, SUPPORT, NAME_COUNT };
static const char *const SPELLINGS[NAME_COUNT] = {
    "const", "?", "and", "or", "not", "among", "index", "kind", "ones", "operands", "value", "values", "support"};
static PyObject *names[NAME_COUNT];

#define LIST(type) struct { type *at; size_t count, room; }
#define RESERVE(c, list, wanted) reserve(c, (void **)&(list).at, &(list).room, wanted, sizeof *(list).at)
#define PUSH(c, list, ...) (RESERVE(c, list, (list).count + 1), (list).at[(list).count++] = __VA_ARGS__)

/* A test's two operands are its subject and its values. `mark` is the latest join that the gate is part of. */
typedef struct { int32_t kind, size, first, count; uint64_t mark; } Gate;
/* `mark` is the latest set of facts in which another fact implies this one. */
typedef struct { PyObject *object; uint8_t kind, is_fact, is_stable, may_decide; uint64_t mark; } Term;
/* Whether the term is among the values or, if `among` is false, outside them. */
typedef struct { int32_t term, values, among; } Question;
typedef struct { Question question, parts[4]; int count, answered; } Pending;
typedef struct { uint64_t key; int32_t gate; } Cell;
/* A hash table with open addressing. No key is 0. */
typedef struct { Cell *cells; size_t count, room; } Table;

typedef struct {
    PyObject_HEAD
    PyObject *stable, *value_sets, *value_numbers;
    LIST(Gate) gates;
    LIST(int32_t) operands, stack;
    LIST(Term) terms;
    LIST(Pending) pending;
    Table made, answers;
    uint64_t marks;
    int contexts, context;
    jmp_buf failure;
} Circuit;

/* Memory and Python's objects. An error ends the method that has been called. */

static void require(Circuit *c, int has_worked) {
    if (has_worked) return;
    if (!PyErr_Occurred()) PyErr_NoMemory();
    longjmp(c->failure, 1);
}

static void reserve(Circuit *c, void **items, size_t *room, size_t wanted, size_t size) {
    if (wanted <= *room) return;
    char *larger = PyMem_Realloc(*items, 2 * wanted * size);
    require(c, larger != NULL);
    memset(larger + *room * size, 0, (2 * wanted - *room) * size);
    *items = larger, *room = 2 * wanted;
}

static size_t first_cell(const Table *table, uint64_t key) { return (key * 0x9E3779B97F4A7C15 >> 32) & (table->room - 1); }

static void put(Circuit *c, Table *table, uint64_t key, int32_t gate) {
    if (2 * table->count >= table->room) {
        Table larger = {PyMem_Calloc(4 * table->room, sizeof(Cell)), 0, 4 * table->room};
        require(c, larger.cells != NULL);
        for (Cell *cell = table->cells; cell < table->cells + table->room; cell++)
            if (cell->key) put(c, &larger, cell->key, cell->gate);
        PyMem_Free(table->cells);
        *table = larger;
    }
    size_t at = first_cell(table, key);
    while (table->cells[at].key) at = (at + 1) & (table->room - 1);
    table->cells[at] = (Cell){key, gate}, table->count++;
}

/* The result is borrowed from the term, which never gives it up. */
static PyObject *member(Circuit *c, PyObject *term, int name) {
    PyObject *value = PyObject_GetAttr(term, names[name]);
    require(c, value != NULL);
    Py_DECREF(value);
    return value;
}

static int32_t term_number(Circuit *c, PyObject *object) {
    int32_t number = PyLong_AsLong(member(c, object, INDEX));
    require(c, number >= 0);
    RESERVE(c, c->terms, number + 1);
    if (c->terms.at[number].object) return number;
    int kind = 0, overflow, is_stable = PySet_Contains(c->stable, object);
    require(c, is_stable >= 0);
    for (PyObject *spelt = member(c, object, KIND); kind < OTHER && PyUnicode_Compare(spelt, names[kind]);) kind++;
    int is_fact = PyLong_AsLongAndOverflow(member(c, object, ONES), &overflow) == 1;
    c->terms.at[number] = (Term){Py_NewRef(object), kind, is_fact, is_stable, 0, 0};
    return number;
}

static int32_t operand_of(Circuit *c, int32_t term, int position) {
    PyObject *operand = PyTuple_GetItem(member(c, c->terms.at[term].object, OPERANDS), position);
    require(c, operand != NULL);
    return term_number(c, operand);
}

static int32_t values_number(Circuit *c, PyObject *values) {
    PyObject *fresh = PyLong_FromSsize_t(PyList_GET_SIZE(c->value_sets));
    PyObject *found = fresh ? PyDict_SetDefault(c->value_numbers, values, fresh) : NULL;
    int32_t number = found ? PyLong_AsLong(found) : -1;
    Py_XDECREF(fresh);
    require(c, number >= 0 && (number < PyList_GET_SIZE(c->value_sets) || !PyList_Append(c->value_sets, values)));
    return number;
}

static int contains(Circuit *c, int32_t values, PyObject *number) {
    return PySet_Contains(PyList_GET_ITEM(c->value_sets, values), number) == 1;
}

static int has_zero(Circuit *c, int32_t values) { return values < FIRST_VALUES ? values == ZERO : contains(c, values, Py_False); }

/* Gates. Each function takes its operands off the stack, from `base` up. */

static int by_number(const void *one, const void *other) { return *(const int32_t *)one - *(const int32_t *)other; }

static void sort_stack(Circuit *c, size_t base) {
    int32_t *items = c->stack.at + base;
    size_t count = c->stack.count - base;
    if (count > 2) qsort(items, count, sizeof *items, by_number);
    else if (count == 2 && items[0] > items[1]) items[0] ^= items[1], items[1] ^= items[0], items[0] ^= items[1];
}

static int32_t size_of(const Circuit *c, int32_t gate) { return c->gates.at[gate].size; }

static int32_t gate_of(Circuit *c, int32_t kind, size_t base) {
    const int32_t *operands = c->stack.at + base;
    int32_t count = c->stack.count - base, size = 0;
    uint64_t key = kind;
    for (int i = 0; i < count; i++) key = (key + operands[i] + 1) * 0xBF58476D1CE4E5B9, key ^= key >> 29;
    key |= 1, c->stack.count = base;
    for (size_t at = first_cell(&c->made, key); c->made.cells[at].key; at = (at + 1) & (c->made.room - 1)) {
        const Gate *other = &c->gates.at[c->made.cells[at].gate];
        if (c->made.cells[at].key == key && other->kind == kind && other->count == count
            && !memcmp(c->operands.at + other->first, operands, count * sizeof *operands))
            return c->made.cells[at].gate;
    }
    if (kind == TEST) size = Py_MAX(1, PySet_GET_SIZE(PyList_GET_ITEM(c->value_sets, operands[1])));
    else for (int i = 0; i < count; i++) size += size_of(c, operands[i]);
    for (int i = 0; i < count; i++) PUSH(c, c->operands, operands[i]);
    PUSH(c, c->gates, (Gate){kind, size, c->operands.count - count, count, 0});
    put(c, &c->made, key, c->gates.count - 1);
    return c->gates.count - 1;
}

static int32_t test_of(Circuit *c, int32_t term, int32_t values) {
    PUSH(c, c->stack, term), PUSH(c, c->stack, values);
    return gate_of(c, TEST, c->stack.count - 2);
}

static int32_t negation(Circuit *c, int32_t gate) {
    if (gate == ALWAYS || gate == NEVER) return gate == ALWAYS ? NEVER : ALWAYS;
    if (c->gates.at[gate].kind == NOT_GATE) return c->operands.at[c->gates.at[gate].first];
    PUSH(c, c->stack, gate);
    return gate_of(c, NOT_GATE, c->stack.count - 1);
}

static int has_a_marked_operand(const Circuit *c, const Gate *gate) {
    for (int i = 0; i < gate->count && gate->kind != TEST; i++)
        if (c->gates.at[c->operands.at[gate->first + i]].mark == c->marks) return 1;
    return 0;
}

static void add_part(Circuit *c, int32_t gate) {
    if (c->gates.at[gate].mark != c->marks) c->gates.at[gate].mark = c->marks, PUSH(c, c->stack, gate);
}

static int32_t joined(Circuit *c, int32_t kind, size_t base) {
    int32_t neutral = kind == ALL ? ALWAYS : NEVER, absorbing = kind == ALL ? NEVER : ALWAYS;
    size_t given = c->stack.count, needed = base;
    c->marks++;
    for (size_t at = base; at < given; at++) {
        int32_t number = c->stack.at[at];
        Gate gate = c->gates.at[number];
        if (number == absorbing) return c->stack.count = base, absorbing;
        if (gate.kind != kind) add_part(c, number);
        else for (int i = 0; i < gate.count; i++) add_part(c, c->operands.at[gate.first + i]);
    }
    for (size_t at = given; at < c->stack.count; at++) {
        /* In "a and (a or b)" the second part says nothing, and so it is in "a or (a and b)". */
        const Gate *part = &c->gates.at[c->stack.at[at]];
        if (!has_a_marked_operand(c, part)) c->stack.at[needed++] = c->stack.at[at];
        else if (part->kind == NOT_GATE) return c->stack.count = base, absorbing;
    }
    if (needed - base <= 1) return c->stack.count = base, needed > base ? c->stack.at[base] : neutral;
    c->stack.count = needed;
    sort_stack(c, base);
    return gate_of(c, kind, base);
}

static int32_t of_two(Circuit *c, int32_t kind, int32_t one, int32_t other) {
    PUSH(c, c->stack, one), PUSH(c, c->stack, other);
    return joined(c, kind, c->stack.count - 2);
}

/* Joins as many as MOST_GATES allows: the smallest first, and of equals the last. */
static int32_t all_that_fit(Circuit *c, size_t base) {
    int32_t *gates = c->stack.at, total = 0, count_of_size[MOST_GATES + 1] = {0}, size = 0;
    for (size_t at = base; at < c->stack.count; at++) count_of_size[size_of(c, gates[at])] += gates[at] != ALWAYS;
    for (; size <= MOST_GATES && total + size * count_of_size[size] <= MOST_GATES; size++) total += size * count_of_size[size];
    for (size_t at = c->stack.count; at-- > base;) {
        int32_t own = size_of(c, gates[at]);
        if (own > size || (own == size && gates[at] != ALWAYS && (total += own) > MOST_GATES)) gates[at] = ALWAYS;
    }
    return joined(c, ALL, base);
}

/* Questions */

/* Pushes the facts in their order, but for those that a stable one among them implies. */
static void push_facts(Circuit *c, PyObject *facts) {
    size_t base = c->stack.count, kept = base;
    PyObject *list = PySequence_List(facts);
    require(c, list != NULL);
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(list); i++) {
        int32_t fact = term_number(c, PyList_GET_ITEM(list, i));
        PUSH(c, c->stack, fact);
    }
    Py_DECREF(list);
    c->marks++;
    for (size_t at = base; at < c->stack.count; at++) if (c->terms.at[c->stack.at[at]].is_stable) {
        require(c, (list = PySequence_List(member(c, c->terms.at[c->stack.at[at]].object, SUPPORT))) != NULL);
        for (Py_ssize_t i = 0; i < PyList_GET_SIZE(list); i++) {
            int32_t lesser = term_number(c, PyList_GET_ITEM(list, i));
            if (lesser != c->stack.at[at]) c->terms.at[lesser].mark = c->marks;
        }
        Py_DECREF(list);
    }
    for (size_t at = base; at < c->stack.count; at++)
        if (c->terms.at[c->stack.at[at]].mark != c->marks) c->stack.at[kept++] = c->stack.at[at];
    c->stack.count = kept;
    sort_stack(c, base);
}

/* Tests those of the facts that the parser decides. */
static int32_t has_headers(Circuit *c, PyObject *facts) {
    size_t base = c->stack.count;
    PyObject *stable = PyNumber_And(facts, c->stable);
    require(c, stable != NULL);
    push_facts(c, stable);
    Py_DECREF(stable);
    for (size_t at = base; at < c->stack.count; at++) {
        int32_t is_there = negation(c, test_of(c, c->stack.at[at], ZERO));
        c->stack.at[at] = is_there;
    }
    return joined(c, ALL, base);
}

/* Nobody asks about no values for a decider. So that answer's cell says where the decider is unsure. */
static Question where_unsure(int32_t decider) { return (Question){decider, NO_VALUES, 0}; }

static uint64_t key_of(const Circuit *c, Question q) {
    return (uint64_t)q.term << 36 | (uint64_t)q.values << 8 | c->context << 2 | q.among << 1 | 1;
}

static int32_t recorded(const Circuit *c, Question q) {
    uint64_t key = key_of(c, q);
    for (size_t at = first_cell(&c->answers, key); c->answers.cells[at].key; at = (at + 1) & (c->answers.room - 1))
        if (c->answers.cells[at].key == key) return c->answers.cells[at].gate;
    return -1;
}

/* Returns -1 if the question is still open. */
static int32_t known(const Circuit *c, Question q) { return q.values == NO_VALUES ? (q.among ? NEVER : ALWAYS) : recorded(c, q); }

/* Returns -1 if the term is no decider. */
static int32_t unsure(const Circuit *c, int32_t term) { return c->terms.at[term].may_decide ? recorded(c, where_unsure(term)) : -1; }

/* Of a fact, only 0 is asked about, or else no value at all. */
static Question asking(Circuit *c, int32_t term, int32_t values, int among) {
    if (!c->terms.at[term].is_fact || c->terms.at[term].kind == CONST || values == ZERO) return (Question){term, values, among};
    int has_one = contains(c, values, Py_True);
    return (Question){term, has_zero(c, values) != has_one ? ZERO : NO_VALUES, among != has_one};
}

/* Adds a question to those that are pending, with the questions about the term's operands that decide it. */
static void pose(Circuit *c, Question q) {
    Pending p = {.question = q};
    int kind = unsure(c, q.term) < 0 ? c->terms.at[q.term].kind : OTHER;
    if (kind == SELECT) {
        int32_t fact = operand_of(c, q.term, 0);
        for (int arm = 0; arm < 2; arm++) {
            p.parts[p.count++] = (Question){fact, ZERO, arm};
            p.parts[p.count++] = asking(c, operand_of(c, q.term, 1 + arm), q.values, q.among);
        }
    } else if (q.values == ZERO && (kind == AND || kind == OR)) {
        for (; p.count < 2; p.count++) p.parts[p.count] = (Question){operand_of(c, q.term, p.count), ZERO, q.among};
    } else if (q.values == ZERO && (kind == NOT || kind == AMONG)) {
        int32_t values = kind == NOT ? ZERO : values_number(c, member(c, c->terms.at[q.term].object, VALUES));
        p.parts[p.count++] = asking(c, operand_of(c, q.term, 0), values, !q.among);
    }
    PUSH(c, c->pending, p);
}

/* The term is 0 in a packet that lacks certain headers. */
static int32_t by_support(Circuit *c, Question q) {
    return has_zero(c, q.values) == q.among ? ALWAYS : has_headers(c, member(c, c->terms.at[q.term].object, SUPPORT));
}

static int32_t answer(Circuit *c, const Pending *p) {
    Question q = p->question;
    Term term = c->terms.at[q.term];
    if (term.kind == CONST) return contains(c, q.values, member(c, term.object, VALUE)) == q.among ? ALWAYS : NEVER;
    int32_t is_unsure = unsure(c, q.term), parts[4];
    if (term.is_stable || is_unsure >= 0) {
        int32_t test = test_of(c, q.term, q.values);
        return of_two(c, ANY, is_unsure < 0 ? NEVER : is_unsure, q.among ? test : negation(c, test));
    }
    if (!p->count) return by_support(c, q);
    for (int i = 0; i < p->count; i++) parts[i] = known(c, p->parts[i]);
    if (term.kind == SELECT) {
        int32_t by_arms = of_two(c, ANY, parts[1], parts[3]), by_then = of_two(c, ALL, parts[0], parts[1]);
        int32_t exactly = of_two(c, ANY, by_then, of_two(c, ALL, parts[2], parts[3]));
        return size_of(c, exactly) > (by_arms == ALWAYS ? MOST_GATES : FEW_GATES) ? by_arms : exactly;
    }
    size_t base = c->stack.count;
    for (int i = 0; i < p->count; i++) PUSH(c, c->stack, parts[i]);
    return (term.kind == AND) == q.among ? joined(c, ANY, base) : all_that_fit(c, base);
}

/* The result holds wherever the answer is yes. */
static int32_t may_be(Circuit *c, Question asked) {
    if (known(c, asked) < 0) pose(c, asked);
    while (c->pending.count) {
        Pending *p = &c->pending.at[c->pending.count - 1];
        while (p->answered < p->count && known(c, p->parts[p->answered]) >= 0) p->answered++;
        if (p->answered < p->count) {
            pose(c, p->parts[p->answered]);
            continue;
        }
        int32_t gate = answer(c, p);
        gate = size_of(c, gate) <= MOST_GATES ? gate : by_support(c, p->question);
        put(c, &c->answers, key_of(c, p->question), size_of(c, gate) <= MOST_GATES ? gate : ALWAYS);
        c->pending.count--;
    }
    return known(c, asked);
}

/* Python */

#define BEGIN(c) \
    if (setjmp((c)->failure)) return NULL; \
    (c)->stack.count = (c)->pending.count = 0

static int is_below(Py_ssize_t number, size_t count) {
    return (0 <= number && (size_t)number < count) || (PyErr_Format(PyExc_IndexError, "%zd is out of range", number), 0);
}

static PyObject *add_context(Circuit *c, PyObject *deciders) {
    BEGIN(c);
    if (!PyDict_Check(deciders)) return PyErr_Format(PyExc_TypeError, "the deciders must be a dict");
    require(c, is_below(c->context = ++c->contexts, 1 << 6));
    PyObject *decider, *headers;
    for (Py_ssize_t at = 0; PyDict_Next(deciders, &at, &decider, &headers);) {
        int32_t term = term_number(c, decider), is_unsure = negation(c, has_headers(c, headers));
        c->terms.at[term].may_decide = 1;
        put(c, &c->answers, key_of(c, where_unsure(term)), is_unsure);
    }
    return PyLong_FromLong(c->context);
}

static PyObject *may_hold(Circuit *c, PyObject *args) {
    PyObject *facts;
    if (!PyArg_ParseTuple(args, "iO!", &c->context, &PyFrozenSet_Type, &facts)) return NULL;
    BEGIN(c);
    require(c, is_below(c->context, c->contexts + 1));
    push_facts(c, facts);
    for (size_t at = 0; at < c->stack.count; at++) {
        int32_t gate = may_be(c, (Question){c->stack.at[at], ZERO, 0});
        c->stack.at[at] = gate;
    }
    return PyLong_FromLong(all_that_fit(c, 0));
}

static PyObject *combine(Circuit *c, PyObject *args) {
    int kind;
    PyObject *gates;
    if (!PyArg_ParseTuple(args, "iO!", &kind, &PyList_Type, &gates)) return NULL;
    BEGIN(c);
    require(c, is_below(kind, TEST) && (kind != NOT_GATE || is_below(0, PyList_GET_SIZE(gates))));
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(gates); i++) {
        Py_ssize_t gate = PyLong_AsSsize_t(PyList_GET_ITEM(gates, i));
        require(c, is_below(gate, c->gates.count));
        PUSH(c, c->stack, gate);
    }
    return PyLong_FromLong(kind == NOT_GATE ? negation(c, c->stack.at[0]) : joined(c, kind, 0));
}

static PyObject *is_small(Circuit *c, PyObject *number) {
    Py_ssize_t gate = PyLong_AsSsize_t(number);
    return is_below(gate, c->gates.count) ? PyBool_FromLong(size_of(c, gate) <= MOST_GATES) : NULL;
}

static PyObject *describe(Circuit *c, PyObject *number) {
    Py_ssize_t at = PyLong_AsSsize_t(number);
    if (!is_below(at, c->gates.count)) return NULL;
    Gate gate = c->gates.at[at];
    const int32_t *operands = c->operands.at + gate.first;
    if (gate.kind == TEST)
        return Py_BuildValue("ii()OO", TEST, gate.size, c->terms.at[operands[0]].object, PyList_GET_ITEM(c->value_sets, operands[1]));
    PyObject *numbers = PyTuple_New(gate.count);
    for (int i = 0; numbers && i < gate.count; i++) {
        PyObject *operand = PyLong_FromLong(operands[i]);
        if (operand) PyTuple_SET_ITEM(numbers, i, operand);
        else Py_CLEAR(numbers);
    }
    return Py_BuildValue("iiNOO", gate.kind, gate.size, numbers, Py_None, PyList_GET_ITEM(c->value_sets, NO_VALUES));
}

static void dealloc(Circuit *c) {
    for (size_t number = 0; number < c->terms.room; number++) Py_XDECREF(c->terms.at[number].object);
    Py_XDECREF(c->stable), Py_XDECREF(c->value_sets), Py_XDECREF(c->value_numbers);
    PyMem_Free(c->gates.at), PyMem_Free(c->operands.at), PyMem_Free(c->stack.at), PyMem_Free(c->terms.at);
    PyMem_Free(c->pending.at), PyMem_Free(c->made.cells), PyMem_Free(c->answers.cells);
    Py_TYPE(c)->tp_free(c);
}

static PyObject *set_up(Circuit *c) {
    BEGIN(c);
    c->value_sets = PyList_New(0), c->value_numbers = PyDict_New();
    c->made = (Table){PyMem_Calloc(256, sizeof(Cell)), 0, 256}, c->answers = (Table){PyMem_Calloc(256, sizeof(Cell)), 0, 256};
    require(c, c->value_sets && c->value_numbers && c->made.cells && c->answers.cells);
    for (int values = NO_VALUES; values < FIRST_VALUES; values++) {
        PyObject *set = PyObject_CallFunction((PyObject *)&PyFrozenSet_Type, values == ZERO ? "((i))" : "(())", 0);
        require(c, set != NULL);
        values_number(c, set);
        Py_DECREF(set);
    }
    PUSH(c, c->gates, (Gate){.kind = ALL, .size = 1}), PUSH(c, c->gates, (Gate){.kind = ANY, .size = 1});
    return (PyObject *)c;
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *stable;
    if (!PyArg_ParseTuple(args, "O!", &PyFrozenSet_Type, &stable)) return NULL;
    Circuit *c = (Circuit *)type->tp_alloc(type, 0);
    if (c) c->stable = Py_NewRef(stable);
    if (c && !set_up(c)) Py_CLEAR(c);
    return (PyObject *)c;
}

static PyMethodDef methods[] = {
    {"add_context", (PyCFunction)add_context, METH_O, NULL}, {"may_hold", (PyCFunction)may_hold, METH_VARARGS, NULL},
    {"combine", (PyCFunction)combine, METH_VARARGS, NULL}, {"is_small", (PyCFunction)is_small, METH_O, NULL},
    {"describe", (PyCFunction)describe, METH_O, NULL}, {0}};
static PyTypeObject CircuitType = {PyVarObject_HEAD_INIT(NULL, 0) .tp_name = "_circuit.Circuit", .tp_basicsize = sizeof(Circuit),
    .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = create, .tp_dealloc = (destructor)dealloc, .tp_methods = methods};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_circuit", .m_size = -1};

PyMODINIT_FUNC PyInit__circuit(void) {
    for (int name = 0; name < NAME_COUNT; name++)
        if (!(names[name] = PyUnicode_InternFromString(SPELLINGS[name]))) return NULL;
    PyObject *made = PyModule_Create(&module);
    if (made && PyModule_AddType(made, &CircuitType)) Py_CLEAR(made);
    return made;
}
