/* Turns many items at once into the words of a replica's changes, or of a bank's table. See packing.py.
 * Its twins are `Replica._pack_row` and tables.py, which also take whatever this passes over.
 */
#include "../../entries/_items.h"
#include "_slots.h"

/* As in native/rows.c. */
enum { DELETE, PUT };
enum { CHANGE_KIND, CHANGE_RANK, CHANGE_ORDER, CHANGE_HEAD_WORDS };

/* A key or an argument: its first bit in a change, its width, and for a key whether it is a range. */
typedef struct {
    u64 position, bits, is_range;
} Field;

typedef struct {
    const Field *keys;
    Py_ssize_t key_count, key_words, change_words, branch_word;
    int has_priorities;
    PyObject *actions, *hash; /* The hash is None unless rows need their ids. */
    unsigned long long ranges;
    int id_bits;
    /* The action of the last row. */
    Text action;
    u64 branch;
    const Field *arguments;
    Py_ssize_t argument_count;
} Format;

static inline void set_bits(u64 *words, u64 position, Number number) {
    for (u64 shift = position % 64, at = position / 64; number; number >>= 64 - shift, shift = 0)
        words[at++] |= (u64)number << shift;
}

static bool pack_key(const Format *format, Text text, u64 *change) {
    Number priority, first, second;
    if (!take_array(&text, 1 + 2 * format->key_count) || !take_number(&text, 31, &priority))
        return false;
    for (const Field *key = format->keys; key < format->keys + format->key_count; key++) {
        if (!take_number(&text, key->bits, &first) || !take_number(&text, key->bits, &second) ||
            (key->is_range ? first > second : (second & ~first) != 0))
            return false;
        set_bits(change, key->position, first);
        set_bits(change + format->key_words, key->position, second);
    }
    change[CHANGE_RANK] = format->has_priorities ? priority : 0;
    for (Py_ssize_t i = 0; !format->has_priorities && i < format->key_words; i++)
        change[CHANGE_RANK] += __builtin_popcountll(change[CHANGE_HEAD_WORDS + i]);
    return true;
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

static int read_format(PyObject *layout, Format *format) {
    if (!PyArg_ParseTuple(layout, "y#nnnpO!KOi", &format->keys, &format->key_count, &format->key_words,
                          &format->change_words, &format->branch_word, &format->has_priorities, &PyDict_Type,
                          &format->actions, &format->ranges, &format->hash, &format->id_bits))
        return 0;
    format->key_count /= sizeof(Field);
    return 1;
}

/* `change` is all zeros. An item with no `value` is deleted. */
static bool pack_item(Format *format, Text key, const Text *value, u64 *change, u64 *id) {
    return format->key_count <= MOST_KEYS && pack_key(format, key, change) &&
           (!value || pack_value(format, *value, change)) &&
           (!value || format->hash == Py_None || find_row_id(key, format->ranges, format->hash, format->id_bits, id));
}

#define IS_NEW (1ull << 63) /* Marks the id of a row that is inserted. No id has so many bits. */

static bool pack_change(Format *format, Text *text, u64 *change, u64 *id) {
    Change taken;
    if (!take_change(text, &taken) || !pack_item(format, taken.key, taken.value.at ? &taken.value : NULL, change, id))
        return false;
    *id |= taken.is_new ? IS_NEW : 0;
    return true;
}

static PyObject *pack_changes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Format format = {0};
    PyObject *encoded, *slots;
    Py_ssize_t start, count;
    if (!PyArg_ParseTuple(arguments, "SnnO&O", &encoded, &start, &count, read_format, &format, &slots))
        return NULL;
    if (start < 0 || count < 0 || start > PyBytes_GET_SIZE(encoded))
        return PyErr_Format(PyExc_ValueError, "there are no such changes");
    Text whole = text_of(encoded), text = {whole.at + start, whole.end};
    u64 *words = NULL, *ids = NULL, stride = format.change_words;
    PyObject *changes = zeroed(count * stride, &words), *room_for_ids = zeroed(count + SLOTS_AHEAD, &ids);
    bool is_usual = changes && room_for_ids;
    for (Py_ssize_t i = 0; is_usual && i < count; i++)
        is_usual = pack_change(&format, &text, words + i * stride, ids + i);
    for (Py_ssize_t i = 0; is_usual && Py_IS_TYPE(slots, &SlotsType) && i < count; i++, words += stride) {
        prefetch_slot((Slots *)slots, ids[i + SLOTS_AHEAD] & ~IS_NEW);
        u64 *slot = words + CHANGE_HEAD_WORDS + 2 * format.key_words;
        if (words[CHANGE_KIND] == PUT)
            is_usual = take_slot((Slots *)slots, ids[i] & ~IS_NEW, ids[i] & IS_NEW, slot);
    }
    Py_XDECREF(room_for_ids);
    if (is_usual)
        return Py_BuildValue("Nn", changes, text.at - whole.at);
    Py_XDECREF(changes);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *pack_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Format format = {0};
    PyObject *columns;
    Py_buffer rows, ranks, ids;
    if (!PyArg_ParseTuple(arguments, "SO&w*w*w*", &columns, read_format, &format, &rows, &ranks, &ids))
        return NULL;
    u64 count = ranks.len / sizeof(u64), row_bytes = (format.change_words - CHANGE_HEAD_WORDS) * sizeof(u64);
    u64 *change = NULL;
    PyObject *room = zeroed(format.change_words, &change);
    Text keys = text_of(columns), key, value;
    bool is_usual = room && ids.len == ranks.len && (u64)rows.len == count * row_bytes &&
                    take_array(&keys, 2) && take_array(&keys, count);
    Text values = keys;
    for (u64 i = 0; is_usual && i < count; i++)
        is_usual = take_bytes(&values, &key);
    is_usual = is_usual && take_array(&values, count);
    for (u64 i = 0; is_usual && i < count; i++) {
        memset(change, 0, format.change_words * sizeof(u64));
        is_usual = take_bytes(&keys, &key) && take_bytes(&values, &value) &&
                   pack_item(&format, key, &value, change, (u64 *)ids.buf + i);
        memcpy((u8 *)rows.buf + i * row_bytes, change + CHANGE_HEAD_WORDS, row_bytes);
        ((u64 *)ranks.buf)[i] = change[CHANGE_RANK];
    }
    Py_XDECREF(room);
    PyBuffer_Release(&rows);
    PyBuffer_Release(&ranks);
    PyBuffer_Release(&ids);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_usual);
}

static inline void exchange(u64 *words, u64 count, u64 one, u64 other) {
    for (u64 i = 0, kept; i < count; i++)
        kept = words[one * count + i], words[one * count + i] = words[other * count + i], words[other * count + i] = kept;
}

static PyObject *sort_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *given[3];
    unsigned long long slot_word;
    if (!PyArg_ParseTuple(arguments, "YYYK", &given[0], &given[1], &given[2], &slot_word))
        return NULL;
    if (PyByteArray_GET_SIZE(given[1]) != PyByteArray_GET_SIZE(given[2]))
        return PyErr_Format(PyExc_ValueError, "each row must have a rank and an id");
    enum { RANKS = MOST_KEYS * 128 + 1 };
    u64 *rows = (u64 *)PyByteArray_AS_STRING(given[0]), *ranks = (u64 *)PyByteArray_AS_STRING(given[1]);
    u64 *ids = (u64 *)PyByteArray_AS_STRING(given[2]), count = PyByteArray_GET_SIZE(given[1]) / sizeof(u64);
    u64 row_words = count ? PyByteArray_GET_SIZE(given[0]) / sizeof(u64) / count : 0, next[RANKS], ends[RANKS] = {0};
    for (u64 i = 0; i < count; i++)
        ends[ranks[i] %= RANKS]++;
    for (u64 rank = RANKS, before = 0; rank--;)
        next[rank] = before, ends[rank] = before += ends[rank];
    for (u64 rank = 0; rank < RANKS; rank++)
        for (u64 from, to; (from = next[rank]) < ends[rank];)
            if ((to = next[ranks[from]]++) != from)
                exchange(rows, row_words, from, to), exchange(ranks, 1, from, to), exchange(ids, 1, from, to);
    for (u64 place = 0; place < count; place++) {
        ranks[place] = ranks[place] << 32 | place;
        if (slot_word < row_words)
            rows[place * row_words + slot_word] = place;
    }
    Py_RETURN_NONE;
}

static struct PyModuleDef module = {
    PyModuleDef_HEAD_INIT,
    .m_name = "tasuki.emulator.engine._packing",
    .m_methods = (PyMethodDef[]){
        {"pack_changes", pack_changes, METH_VARARGS, NULL},
        {"sort_rows", sort_rows, METH_VARARGS, NULL},
        {"pack_rows", pack_rows, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__packing(void) {
    PyObject *made = PyModule_Create(&module);
    if (made && PyModule_AddType(made, &SlotsType))
        Py_CLEAR(made);
    return made;
}
