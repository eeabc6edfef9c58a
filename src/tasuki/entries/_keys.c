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

/* `widths` has the bits of each exact key, and 0 for any other. The values are joined, and padded in front. */
static bool find_crc(Text key, const u64 *widths, u64 count, uint32_t *crc) {
    Number number;
    unsigned byte = 0, filled = 0;
    if (!take_array(&key, 1 + 2 * count) || !take_number(&key, 128, &number))
        return false;
    for (u64 i = 0; i < count; i++)
        filled = (filled - widths[i]) % 8;
    uint32_t state = ~0u;
    for (u64 i = 0; i < count; i++) {
        if (widths[i] > 128 || !take_number(&key, 128, &number) || !take_number(&key, 128, &number))
            return false;
        for (unsigned left = widths[i], taken; left; filled %= 8) {
            taken = Py_MIN(left, 8 - filled), left -= taken, filled += taken;
            byte = byte << taken | ((unsigned)(number >> left) & ((1u << taken) - 1));
            if (filled == 8)
                state = crc_of_byte[(u8)(state ^ byte)] ^ state >> 8;
        }
    }
    *crc = ~state;
    return true;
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
        uint32_t crc;
        if (!PyBytes_Check(key) || !find_crc(text_of(key), widths, size / sizeof(u64), &crc)) {
            Py_DECREF(homes);
            Py_RETURN_NONE;
        }
        /* Shard n begins at the CRC (n << 32) / shards, rounded down. */
        PyBytes_AS_STRING(homes)[i] = (((u64)crc + 1) * shards - 1) >> 32;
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
