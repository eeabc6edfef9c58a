/* Numbers many rows by their keys, and sorts changes by shard. `_keys.pyi` says what each function does. */
#include "_items.h"

static PyObject *row_ids(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *keys, *hash;
    unsigned long long ranges;
    int bits;
    if (!PyArg_ParseTuple(arguments, "O!KOi", &PyList_Type, &keys, &ranges, &hash, &bits))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(keys);
    PyObject *ids = PyBytes_FromStringAndSize(NULL, count * sizeof(u64));
    for (Py_ssize_t i = 0; ids && i < count; i++) {
        PyObject *key = PyList_GetItem(keys, i);
        u64 *id = (u64 *)PyBytes_AS_STRING(ids) + i;
        if (!key || !PyBytes_Check(key) || !find_row_id(text_of(key), ranges, hash, bits, id)) {
            Py_DECREF(ids);
            return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
        }
    }
    return ids;
}

static uint32_t crc_of_byte[256];

/* Numbers joined into big-endian bytes. It begins as `filled` with zeros as makes its last byte whole. */
typedef struct {
    u8 *at;
    unsigned filled, byte;
} Joined;

static inline void join(Joined *joined, Number number, unsigned bits) {
    for (unsigned taken; bits; joined->filled %= 8) {
        taken = Py_MIN(bits, 8 - joined->filled), bits -= taken, joined->filled += taken;
        joined->byte = joined->byte << taken | ((unsigned)(number >> bits) & ((1u << taken) - 1));
        if (joined->filled == 8)
            *joined->at++ = joined->byte;
    }
}

/* `length` counts the bits of all its masks, and `crc` is that of its exact keys. */
typedef struct {
    Number values[MOST_KEYS];
    unsigned exact_bits, length;
    uint32_t crc;
} Steered;

/* `widths` has the bits of each exact key, and 0 for a prefix. */
static bool read_steered(Text key, const u64 *widths, u64 count, Steered *row) {
    Number mask;
    row->exact_bits = row->length = 0;
    if (count > MOST_KEYS || !take_array(&key, 1 + 2 * count) || !take_number(&key, 128, &mask))
        return false;
    for (u64 i = 0; i < count; i++) {
        if (widths[i] > 128 || !take_number(&key, 128, &mask) || !take_number(&key, 128, &row->values[i]))
            return false;
        row->exact_bits += widths[i];
        row->length += __builtin_popcountll(mask) + __builtin_popcountll(mask >> 64);
    }
    u8 hashed[MOST_KEYS * sizeof(Number)];
    Joined joined = {.at = hashed, .filled = -row->exact_bits % 8};
    for (u64 i = 0; i < count; i++)
        join(&joined, row->values[i], widths[i]);
    uint32_t state = ~0u;
    for (const u8 *at = hashed; at < joined.at; at++)
        state = crc_of_byte[(u8)state ^ *at] ^ state >> 8;
    row->crc = ~state;
    return true;
}

static PyObject *steered_positions(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *keys;
    const u64 *widths;
    Py_ssize_t size;
    unsigned prefix_bits;
    if (!PyArg_ParseTuple(arguments, "O!y#I", &PyList_Type, &keys, &widths, &size, &prefix_bits))
        return NULL;
    u64 count = size / sizeof(u64);
    PyObject *positions = PyList_New(PyList_GET_SIZE(keys));
    for (Py_ssize_t i = 0; positions && i < PyList_GET_SIZE(keys); i++) {
        PyObject *key = PyList_GET_ITEM(keys, i);
        Steered row;
        if (prefix_bits > 128 || !PyBytes_Check(key) || !read_steered(text_of(key), widths, count, &row)) {
            Py_DECREF(positions);
            Py_RETURN_NONE;
        }
        unsigned crc_bits = row.exact_bits ? 32 : 0, bits = crc_bits + row.exact_bits + prefix_bits + 16;
        PyObject *position = PyBytes_FromStringAndSize(NULL, (bits + 7) / 8 + PyBytes_GET_SIZE(key));
        if (position) {
            Joined joined = {.at = (u8 *)PyBytes_AS_STRING(position), .filled = -bits % 8};
            Number prefix = 0;
            join(&joined, row.crc, crc_bits);
            for (u64 place = 0; place < count; place++) {
                join(&joined, row.values[place], widths[place]);
                prefix |= widths[place] ? 0 : row.values[place];
            }
            join(&joined, prefix, prefix_bits);
            join(&joined, row.length, 16);
            memcpy(joined.at, PyBytes_AS_STRING(key), PyBytes_GET_SIZE(key));
        }
        if (!position || PyList_SetItem(positions, i, position))
            Py_CLEAR(positions);
    }
    return positions;
}

static PyObject *steered_homes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *keys;
    const u64 *widths;
    Py_ssize_t size;
    unsigned long long shards;
    if (!PyArg_ParseTuple(arguments, "O!y#K", &PyList_Type, &keys, &widths, &size, &shards))
        return NULL;
    PyObject *homes = PyBytes_FromStringAndSize(NULL, PyList_GET_SIZE(keys));
    for (Py_ssize_t i = 0; homes && i < PyList_GET_SIZE(keys); i++) {
        PyObject *key = PyList_GET_ITEM(keys, i);
        Steered row;
        if (!PyBytes_Check(key) || !read_steered(text_of(key), widths, size / sizeof(u64), &row)) {
            Py_DECREF(homes);
            Py_RETURN_NONE;
        }
        /* Shard n begins at the CRC (n << 32) / shards, rounded down. */
        PyBytes_AS_STRING(homes)[i] = (((u64)row.crc + 1) * shards - 1) >> 32;
    }
    return homes;
}

static PyObject *changed_keys(PyObject *Py_UNUSED(module), PyObject *encoded) {
    Text text = PyBytes_Check(encoded) ? text_of(encoded) : (Text){0};
    u64 count;
    if (!take_count(&text, &count) || count > (u64)(text.end - text.at))
        return PyErr_Format(PyExc_ValueError, "these are no changes");
    PyObject *keys = PyList_New(count);
    for (u64 i = 0; keys && i < count; i++) {
        Change change;
        PyObject *key = take_change(&text, &change)
                            ? PyBytes_FromStringAndSize((const char *)change.key.at, change.key.end - change.key.at)
                            : PyErr_Format(PyExc_ValueError, "these are no changes");
        if (!key || PyList_SetItem(keys, i, key))
            Py_CLEAR(keys);
    }
    return keys;
}

static PyObject *changes_by_home(PyObject *Py_UNUSED(module), PyObject *arguments) {
    enum { HOMES = 256, HEAD_BYTES = 5, LONG_LIST = 0xDD };
    struct {
        u8 *at;
        Py_ssize_t count, size, growth;
    } parts[HOMES] = {0};
    PyObject *encoded;
    const u8 *homes;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(arguments, "Sy#", &encoded, &homes, &count))
        return NULL;
    Text all = text_of(encoded);
    Change change;
    bool is_sound = take_array(&all, count);
    Text text = all;
    for (Py_ssize_t i = 0; is_sound && i < count; i++) {
        const u8 *start = text.at;
        if (!(is_sound = take_change(&text, &change)))
            break;
        parts[homes[i]].count++;
        parts[homes[i]].size += text.at - start;
        parts[homes[i]].growth += change.is_new - !change.value.at;
    }
    PyObject *found = is_sound ? PyList_New(0) : PyErr_Format(PyExc_ValueError, "each change must have a home");
    for (int home = 0; found && home < HOMES; home++) {
        if (!parts[home].count)
            continue;
        PyObject *own = PyBytes_FromStringAndSize(NULL, HEAD_BYTES + parts[home].size);
        PyObject *part = own ? Py_BuildValue("iNn", home, own, parts[home].growth) : NULL;
        if (!part || PyList_Append(found, part))
            Py_CLEAR(found);
        else {
            u8 *head = (u8 *)PyBytes_AS_STRING(own);
            head[0] = LONG_LIST;
            for (int i = 1; i < HEAD_BYTES; i++)
                head[i] = parts[home].count >> 8 * (HEAD_BYTES - 1 - i);
            parts[home].at = head + HEAD_BYTES;
        }
        Py_XDECREF(part);
    }
    for (Py_ssize_t i = 0; found && i < count; i++) {
        const u8 *start = all.at;
        take_change(&all, &change);
        parts[homes[i]].at = (u8 *)memcpy(parts[homes[i]].at, start, all.at - start) + (all.at - start);
    }
    return found;
}

static struct PyModuleDef module = {
    PyModuleDef_HEAD_INIT,
    .m_name = "tasuki.entries._keys",
    .m_methods = (PyMethodDef[]){
        {"changed_keys", changed_keys, METH_O, NULL},
        {"changes_by_home", changes_by_home, METH_VARARGS, NULL},
        {"row_ids", row_ids, METH_VARARGS, NULL},
        {"steered_positions", steered_positions, METH_VARARGS, NULL},
        {"steered_homes", steered_homes, METH_VARARGS, NULL},
        {0},
    },
};

PyMODINIT_FUNC PyInit__keys(void) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        crc_of_byte[byte] = byte;
        for (int bit = 0; bit < 8; bit++)
            crc_of_byte[byte] = crc_of_byte[byte] >> 1 ^ (crc_of_byte[byte] & 1 ? 0xEDB88320 : 0);
    }
    return PyModule_Create(&module);
}
