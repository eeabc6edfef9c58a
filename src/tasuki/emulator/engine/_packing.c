/* Turns many items at once into the words of a replica's changes, or of a bank's table. See packing.py.
 * Its twins are `Replica._pack_row` and tables.py, which also take whatever this passes over.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>

typedef unsigned char u8;
typedef uint64_t u64;
typedef unsigned __int128 Number;

/* As in native/rows.c. */
enum { DELETE, PUT };
enum { CHANGE_KIND, CHANGE_RANK, CHANGE_ORDER, CHANGE_HEAD_WORDS };
enum { MOST_KEYS = 32 };

typedef struct {
    const u8 *at, *end;
} Text;

/* A key or an argument: its first bit in a change, its width, and for a key whether it is a range. */
typedef struct {
    u64 position, bits, is_range;
} Field;

typedef struct {
    const Field *keys;
    Py_ssize_t key_count, key_words, change_words, branch_word;
    int has_priorities;
    PyObject *actions, *names;
    /* The action of the last row. */
    Text action;
    u64 branch;
    const Field *arguments;
    Py_ssize_t argument_count;
} Format;

static inline Text text_of(PyObject *bytes) {
    const u8 *at = (const u8 *)PyBytes_AS_STRING(bytes);
    return (Text){at, at + PyBytes_GET_SIZE(bytes)};
}

static inline bool take_big_endian(Text *text, size_t size, Number *number) {
    if (size > sizeof *number || size > (size_t)(text->end - text->at))
        return false;
    for (*number = 0; size--;)
        *number = *number << 8 | *text->at++;
    return true;
}

static inline u8 take_byte(Text *text) {
    return text->at < text->end ? *text->at++ : 0xC1; /* which MessagePack never uses */
}

static inline bool take_number(Text *text, u64 bits, Number *number) {
    u8 head = *number = take_byte(text);
    size_t size = head == 0xC4 ? take_byte(text) : head >= 0xCC && head <= 0xCF ? 1u << (head - 0xCC) : SIZE_MAX;
    return (head < 0x80 || take_big_endian(text, size, number)) && (bits >= 128 || !(*number >> bits));
}

static inline bool take_array(Text *text, Py_ssize_t count) {
    Number found;
    u8 head = take_byte(text);
    return count < 16 ? head == (0x90 | count) : head == 0xDC && take_big_endian(text, 2, &found) && found == (u64)count;
}

static inline void set_bits(u64 *words, u64 position, Number number) {
    for (u64 shift = position % 64, at = position / 64; number; number >>= 64 - shift, shift = 0)
        words[at++] |= (u64)number << shift;
}

static char *put_digits(char *at, Number number, unsigned base) {
    if (number >= base)
        at = put_digits(at, base == 16 ? number >> 4 : (u64)number / 10, base);
    *at = "0123456789abcdef"[base == 16 ? (u64)number & 15 : (u64)number % 10];
    return at + 1;
}

/* It also notes the text of which `p4.row_id` is the hash, if `names` are wanted. */
static bool pack_key(const Format *format, Text text, u64 *change) {
    char name[32 + MOST_KEYS * (4 * sizeof(Number) + 2)], *at = name;
    Number priority, first, second;
    if (!take_array(&text, 1 + 2 * format->key_count) || !take_number(&text, 31, &priority))
        return false;
    at = put_digits(at, priority, 10);
    for (const Field *key = format->keys; key < format->keys + format->key_count; key++) {
        if (!take_number(&text, key->bits, &first) || !take_number(&text, key->bits, &second) ||
            (key->is_range ? first > second : (second & ~first) != 0))
            return false;
        set_bits(change, key->position, first);
        set_bits(change + format->key_words, key->position, second);
        if (format->names) {
            *at++ = ' ';
            at = put_digits(at, key->is_range ? first : second, 16);
            *at++ = key->is_range ? '-' : '&';
            at = put_digits(at, key->is_range ? second : first, 16);
        }
    }
    change[CHANGE_RANK] = format->has_priorities ? priority : 0;
    for (Py_ssize_t i = 0; !format->has_priorities && i < format->key_words; i++)
        change[CHANGE_RANK] += __builtin_popcountll(change[CHANGE_HEAD_WORDS + i]);
    if (!format->names)
        return true;
    PyObject *made = PyBytes_FromStringAndSize(name, at - name);
    bool is_noted = made && !PyList_Append(format->names, made);
    Py_XDECREF(made);
    return is_noted;
}

static bool take_action(Format *format, Text *text) {
    u8 head = take_byte(text);
    Py_ssize_t size = head == 0xD9 ? take_byte(text) : head >> 5 == 5 ? head & 31 : 0;
    if (!size || size > text->end - text->at)
        return false;
    Text name = {text->at, text->at + size};
    text->at += size;
    if (size == format->action.end - format->action.at && !memcmp(name.at, format->action.at, size))
        return true;
    PyObject *key = PyBytes_FromStringAndSize((const char *)name.at, size);
    PyObject *found = key ? PyDict_GetItem(format->actions, key) : NULL;
    Py_XDECREF(key);
    if (!found || !PyArg_ParseTuple(found, "Ky#", &format->branch, &format->arguments, &format->argument_count))
        return false;
    format->argument_count /= sizeof(Field);
    format->action = name;
    return true;
}

static bool pack_value(Format *format, Text text, u64 *change) {
    Number number;
    if (!take_big_endian(&text, 8, &number))
        return false;
    change[CHANGE_KIND] = PUT, change[CHANGE_ORDER] = number;
    take_byte(&text); /* how many parts the body has */
    bool is_one_call = take_array(&text, 0) && take_array(&text, 1) && take_array(&text, 2);
    if (!is_one_call || !take_action(format, &text) || !take_array(&text, format->argument_count))
        return false;
    set_bits(change + format->branch_word, 0, format->branch);
    for (Py_ssize_t i = 0; i < format->argument_count; i++) {
        if (!take_number(&text, format->arguments[i].bits, &number))
            return false;
        set_bits(change, format->arguments[i].position, number);
    }
    return true;
}

static PyObject *zeroed(size_t words, u64 **at) {
    PyObject *made = PyByteArray_FromStringAndSize(NULL, words * sizeof(u64));
    if (made)
        *at = memset(PyByteArray_AS_STRING(made), 0, words * sizeof(u64));
    return made;
}

static PyObject *pack_changes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Format format = {0};
    PyObject *keys, *values, *names;
    if (!PyArg_ParseTuple(arguments, "O!O!(y#nnnpO!)O", &PyList_Type, &keys, &PyList_Type, &values, &format.keys,
                          &format.key_count, &format.key_words, &format.change_words, &format.branch_word,
                          &format.has_priorities, &PyDict_Type, &format.actions, &names))
        return NULL;
    format.key_count /= sizeof(Field);
    format.names = PyList_Check(names) ? names : NULL;
    if (format.key_count > MOST_KEYS || PyList_GET_SIZE(keys) != PyList_GET_SIZE(values))
        Py_RETURN_NONE;
    u64 *change = NULL;
    PyObject *changes = zeroed(PyList_GET_SIZE(keys) * format.change_words, &change);
    for (Py_ssize_t i = 0; changes && i < PyList_GET_SIZE(keys); i++, change += format.change_words) {
        PyObject *key = PyList_GET_ITEM(keys, i), *value = PyList_GET_ITEM(values, i);
        if (!PyBytes_Check(key) || !pack_key(&format, text_of(key), change) ||
            (value != Py_None && !(PyBytes_Check(value) && pack_value(&format, text_of(value), change)))) {
            Py_DECREF(changes);
            return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
        }
    }
    return changes;
}

static PyObject *sort_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const u64 *changes, *ids;
    Py_ssize_t size, ids_size, stride;
    if (!PyArg_ParseTuple(arguments, "y#ny#", &changes, &size, &stride, &ids, &ids_size))
        return NULL;
    if (stride <= CHANGE_HEAD_WORDS)
        return PyErr_Format(PyExc_ValueError, "a change must have a row");
    enum { RANKS = MOST_KEYS * 128 + 1 };
    size_t count = size / sizeof(u64) / stride, row_words = stride - CHANGE_HEAD_WORDS, next[RANKS] = {0};
    size_t id_count = ids_size / sizeof(u64) == count ? count : 0;
    u64 *rows = NULL, *ranks = NULL, *sorted_ids = NULL;
    PyObject *found = Py_BuildValue("NNN", zeroed(count * row_words, &rows), zeroed(count, &ranks),
                                    zeroed(id_count, &sorted_ids));
    for (size_t i = 0; i < count; i++)
        next[changes[i * stride + CHANGE_RANK] % RANKS]++;
    for (size_t rank = RANKS, before = 0; rank--;)
        before += next[rank], next[rank] = before - next[rank];
    for (size_t i = 0; found && i < count; i++, changes += stride) {
        size_t place = next[changes[CHANGE_RANK] % RANKS]++;
        memcpy(rows + place * row_words, changes + CHANGE_HEAD_WORDS, row_words * sizeof(u64));
        ranks[place] = changes[CHANGE_RANK] << 32 | place;
        if (id_count)
            sorted_ids[place] = ids[i];
    }
    return found;
}

static PyObject *hash_table(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *given;
    u64 row_words, key_words, start, stop, seed, size = 2, *table = NULL;
    if (!PyArg_ParseTuple(arguments, "YKKKKK", &given, &row_words, &key_words, &start, &stop, &seed))
        return NULL;
    if (start > stop || row_words < 2 * key_words || stop * row_words > PyByteArray_GET_SIZE(given) / sizeof(u64))
        return PyErr_Format(PyExc_ValueError, "there are no such rows");
    while (size / 2 <= stop - start)
        size *= 2;
    PyObject *made = zeroed(size, &table);
    for (u64 number = start; made && number < stop; number++) {
        const u64 *values = (const u64 *)PyByteArray_AS_STRING(given) + number * row_words + key_words;
        u64 state = seed, at;
        for (u64 i = 0; i < key_words; i++) {
            Number product = (Number)(state ^ values[i]) * 0x9E3779B97F4A7C15;
            state = product >> 64 ^ product;
        }
        for (at = state & (size - 1); table[at];)
            at = (at + 1) & (size - 1);
        table[at] = state >> 32 << 32 | (number + 1);
    }
    return made;
}

static struct PyModuleDef module = {
    PyModuleDef_HEAD_INIT,
    .m_name = "tasuki.emulator.engine._packing",
    .m_methods = (PyMethodDef[]){
        {"pack_changes", pack_changes, METH_VARARGS, NULL},
        {"sort_rows", sort_rows, METH_VARARGS, NULL},
        {"hash_table", hash_table, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__packing(void) {
    return PyModule_Create(&module);
}
