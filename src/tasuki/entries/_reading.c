/* Reads usual rows, from JSON or from P4Runtime's updates, straight into the keys and bodies of items.py.
 *
 * It never rejects a row. One that is unsound, or merely unusual, is handed back as it came, for `RowReader` or
 * p4runtime/tables.py to read. Those are its twins, and a row that is read here gets the very bytes that they
 * would give it. See runs.py.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <arpa/inet.h>
#include <stdbool.h>

typedef unsigned char u8;
typedef uint64_t u64;
typedef unsigned __int128 Number;

enum { EXACT, LPM, TERNARY, RANGE, OPTIONAL };
enum { INSERT = 1, MODIFY, DELETE };
enum { MOST_FIELDS = 32, UNREAD = -1 };

typedef struct {
    const u8 *at, *end;
} Text;

/* A key or a parameter. */
typedef struct {
    Text name;
    unsigned id, bits, kind;
} Field;

typedef struct {
    int count;
    Field each[MOST_FIELDS];
} Fields;

typedef struct {
    Text alias, name;
    unsigned id;
    Fields parameters;
} Action;

typedef struct {
    Text name;
    unsigned id;
    int has_priorities, has_timeouts;
    Fields keys;
    Py_ssize_t action_count;
    Action *actions;
} Table;

/* `firsts` are masks and lower bounds, and `seconds` values and upper bounds. */
typedef struct {
    const Table *table;
    const Action *action;
    int verb;
    u64 priority, timeout_ns;
    Number firsts[MOST_FIELDS], seconds[MOST_FIELDS], arguments[MOST_FIELDS];
} Row;

typedef struct {
    Py_ssize_t table_count;
    Table *tables;
    PyObject *runs, *keys, *bodies; /* The last run owns `keys` and `bodies`. */
    int last_table, last_verb, order_bytes;
} Reader;

static inline bool same(Text one, Text other) {
    return one.end - one.at == other.end - other.at && !memcmp(one.at, other.at, one.end - one.at);
}
#define IS(text, word) same(text, (Text){(const u8 *)word, (const u8 *)word + sizeof word - 1})

static inline Number ones(unsigned bits) {
    return bits < 128 ? ((Number)1 << bits) - 1 : ~(Number)0;
}

/* The tables, as runs.py describes them */

static Text text_of(PyObject *bytes) {
    const u8 *at = (const u8 *)PyBytes_AS_STRING(bytes);
    return (Text){at, at + PyBytes_GET_SIZE(bytes)};
}

static bool load_fields(PyObject *given, Fields *fields) {
    if (PyList_GET_SIZE(given) > MOST_FIELDS)
        return PyErr_Format(PyExc_ValueError, "too many fields");
    for (fields->count = 0; fields->count < PyList_GET_SIZE(given); fields->count++) {
        Field *field = &fields->each[fields->count];
        PyObject *name;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(given, fields->count), "SIII", &name, &field->id, &field->bits,
                              &field->kind))
            return false;
        field->name = text_of(name);
    }
    return true;
}

static bool load_table(PyObject *given, Table *table) {
    PyObject *name, *alias, *keys, *actions, *parameters;
    if (!PyArg_ParseTuple(given, "SIppO!O!", &name, &table->id, &table->has_priorities, &table->has_timeouts,
                          &PyList_Type, &keys, &PyList_Type, &actions))
        return false;
    table->name = text_of(name);
    table->action_count = PyList_GET_SIZE(actions);
    if (!(table->actions = PyMem_Malloc(table->action_count * sizeof(Action))))
        return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < table->action_count; i++) {
        Action *action = &table->actions[i];
        if (!PyArg_ParseTuple(PyList_GET_ITEM(actions, i), "SSIO!", &alias, &name, &action->id, &PyList_Type,
                              &parameters) ||
            !load_fields(parameters, &action->parameters))
            return false;
        action->alias = text_of(alias);
        action->name = text_of(name);
    }
    return load_fields(keys, &table->keys);
}

static bool begin(Reader *self, PyObject *tables) {
    if (!(self->tables = PyMem_Calloc(PyList_GET_SIZE(tables), sizeof(Table))))
        return PyErr_NoMemory();
    self->table_count = PyList_GET_SIZE(tables);
    for (Py_ssize_t i = 0; i < self->table_count; i++)
        if (!load_table(PyList_GET_ITEM(tables, i), &self->tables[i]))
            return false;
    return (self->runs = PyList_New(0));
}

static PyObject *finish(Reader *self) {
    for (Py_ssize_t i = 0; i < self->table_count; i++)
        PyMem_Free(self->tables[i].actions);
    PyMem_Free(self->tables);
    if (PyErr_Occurred())
        Py_CLEAR(self->runs);
    return self->runs;
}

/* Writing items, in MessagePack */

static inline u8 *put_big_endian(u8 *at, Number number, int size) {
    while (size--)
        *at++ = number >> 8 * size;
    return at;
}

static inline u8 *put_number(u8 *at, Number number) {
    if (number < 0x80)
        return put_big_endian(at, number, 1);
    if (number >> 64) {
        *at++ = 0xC4;
        *at = 16 - __builtin_clzll(number >> 64) / 8;
        return put_big_endian(at + 1, number, *at);
    }
    int power = number >> 32 ? 3 : number >> 16 ? 2 : number >> 8 ? 1 : 0;
    *at++ = 0xCC + power;
    return put_big_endian(at, (u64)number, 1 << power);
}

static inline u8 *put_array(u8 *at, int count) {
    return count < 16 ? put_big_endian(at, 0x90 | count, 1) : put_big_endian(at, 0xDC0000 | count, 3);
}

static bool append_new(PyObject *list, PyObject *item) {
    bool is_done = item && !PyList_Append(list, item);
    Py_XDECREF(item);
    return is_done;
}

static bool append_bytes(PyObject *list, const u8 *at, const u8 *end) {
    return append_new(list, PyBytes_FromStringAndSize((const char *)at, end - at));
}

static bool continue_run(Reader *self, int table, int verb) {
    if (self->keys && table == self->last_table && verb == self->last_verb)
        return true;
    PyObject *run = Py_BuildValue("ii[][]", self->last_table = table, self->last_verb = verb);
    if (run)
        self->keys = PyTuple_GET_ITEM(run, 2), self->bodies = PyTuple_GET_ITEM(run, 3);
    return append_new(self->runs, run);
}

static bool add_unread(Reader *self, Text text) {
    return continue_run(self, UNREAD, 0) && append_bytes(self->keys, text.at, text.end);
}

static bool add_row(Reader *self, const Row *row) {
    u8 item[64 + UINT8_MAX + 2 * MOST_FIELDS * (2 + sizeof(Number))], *at = item;
    at = put_number(put_array(at, 1 + 2 * row->table->keys.count), row->priority);
    for (int i = 0; i < row->table->keys.count; i++)
        at = put_number(put_number(at, row->firsts[i]), row->seconds[i]);
    if (!continue_run(self, row->table - self->tables, row->verb) || !append_bytes(self->keys, item, at))
        return false;
    if (row->verb == DELETE)
        return true;
    u8 name_bytes = row->action->name.end - row->action->name.at;
    at = put_array(put_big_endian(item, 0, self->order_bytes), row->timeout_ns ? 4 : 3);
    at = put_array(put_array(put_array(at, 0), 1), 2); /* no sources, and one call */
    at = name_bytes < 32 ? put_big_endian(at, 0xA0 | name_bytes, 1) : put_big_endian(at, 0xD900 | name_bytes, 2);
    at = put_array(mempcpy(at, row->action->name.at, name_bytes), row->action->parameters.count);
    for (int i = 0; i < row->action->parameters.count; i++)
        at = put_number(at, row->arguments[i]);
    at = put_big_endian(at, 0xC400, 2); /* no metadata */
    return append_bytes(self->bodies, item, row->timeout_ns ? put_number(at, row->timeout_ns) : at);
}

/* Has each key that is not among those `given` match everything. An exact key cannot. */
static bool complete_match(Row *row, u64 given) {
    for (int i = 0; i < row->table->keys.count; i++) {
        const Field *key = &row->table->keys.each[i];
        if (given >> i & 1)
            continue;
        if (key->kind == EXACT)
            return false;
        row->firsts[i] = 0, row->seconds[i] = key->kind == RANGE ? ones(key->bits) : 0;
    }
    return true;
}

/* Notes that a field is given, and says whether it exists and was not given before. */
static inline bool is_first(u64 *given, int place) {
    if (place < 0 || *given >> place & 1)
        return false;
    *given |= 1ULL << place;
    return true;
}

#include "_reading_json.h"
#include "_reading_protobuf.h"

static struct PyModuleDef module = {
    PyModuleDef_HEAD_INIT,
    .m_name = "tasuki.entries._reading",
    .m_methods = (PyMethodDef[]){
        {"cut_json", cut_json, METH_VARARGS, NULL},
        {"read_json", read_json, METH_VARARGS, NULL},
        {"cut_protobuf", cut_protobuf, METH_VARARGS, NULL},
        {"read_protobuf", read_protobuf, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__reading(void) {
    return PyModule_Create(&module);
}
