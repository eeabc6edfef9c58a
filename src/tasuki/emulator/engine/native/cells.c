/* A register's cells to and from records, in bulk. `Cells` in ../cells.py describes the buffers. */
#include "records.h"

enum { INDEX_BYTES = 4, DIRTY = 1 };

typedef struct {
    Py_buffer values, marks;
    size_t value_bytes, stride, size;
} Cells;

/* Sets the stride, and the size that both buffers have room for. */
static void measure(Cells *self) {
    self->stride = Py_MAX((self->value_bytes + 7) / 8, 1) * 8;
    self->size = Py_MIN((size_t)self->marks.len, self->values.len / self->stride);
}

static PyObject *let_go(Cells *self, PyObject *result) {
    PyBuffer_Release(&self->values);
    PyBuffer_Release(&self->marks);
    return result;
}

PyObject *collect_cells(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Cells cells;
    u32 value_bytes;
    u8 mark, new_mark;
    if (!PyArg_ParseTuple(arguments, "y*w*Ibb", &cells.values, &cells.marks, &value_bytes, &mark, &new_mark))
        return NULL;
    cells.value_bytes = value_bytes;
    measure(&cells);
    Buffer records = {0};
    u8 *marks = cells.marks.buf, *end = marks + cells.size;
    for (u8 *found = marks; (found = memchr(found, mark, end - found)); *found++ = new_mark) {
        u32 index = htole32(found - marks);
        append(&records, &index, INDEX_BYTES);
        append(&records, (u8 *)cells.values.buf + (found - marks) * cells.stride, value_bytes);
    }
    return let_go(&cells, bytes_of(&records));
}

static size_t index_at(Frame records, size_t at) {
    u32 index;
    memcpy(&index, records.bytes + at, INDEX_BYTES);
    return le32toh(index);
}

PyObject *apply_cells(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Cells cells;
    u32 value_bytes;
    Frame records;
    int replace;
    if (!PyArg_ParseTuple(arguments, "w*w*Iy#p", &cells.values, &cells.marks, &value_bytes, &records.bytes,
                          &records.length, &replace))
        return NULL;
    cells.value_bytes = value_bytes;
    measure(&cells);
    const size_t step = INDEX_BYTES + value_bytes;
    bool fits = records.length % step == 0;
    for (size_t at = 0; fits && at < records.length; at += step)
        fits = index_at(records, at) < cells.size;
    u8 *values = cells.values.buf, *marks = cells.marks.buf;
    for (size_t index = 0; fits && replace && index < cells.size; index++)
        if (marks[index]) {
            memset(values + index * cells.stride, 0, value_bytes);
            marks[index] = DIRTY;
        }
    for (size_t at = 0; fits && at < records.length; at += step) {
        size_t index = index_at(records, at);
        memcpy(values + index * cells.stride, records.bytes + at + INDEX_BYTES, value_bytes);
        marks[index] = DIRTY;
    }
    return let_go(&cells, PyBool_FromLong(fits));
}
