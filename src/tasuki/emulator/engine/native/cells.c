/* See cells.h. */
#include "cells.h"

enum { INDEX_BYTES = 4, TIME_BITS = 48, SAME_BOOT_US = 10000 };

void measure_cells(Cells *self) {
    self->stride = Py_MAX(((size_t)self->value_bytes + 7) / 8, 1) * 8;
    self->size = Py_MIN((size_t)self->marks.len, self->values.len / self->stride);
}

void release_cells(Cells *self) {
    PyBuffer_Release(&self->values);
    PyBuffer_Release(&self->marks);
}

static size_t record_bytes(Cells *self) {
    return (size_t)INDEX_BYTES + self->value_bytes;
}

static u8 *value_at(Cells *self, size_t index) {
    return (u8 *)self->values.buf + index * self->stride;
}

static size_t index_at(Frame records, size_t at) {
    u32 index;
    memcpy(&index, records.bytes + at, INDEX_BYTES);
    return le32toh(index);
}

void collect_records(Cells *self, u8 mark, u8 new_mark, Buffer *records) {
    u8 *marks = self->marks.buf, *end = marks + self->size;
    for (u8 *found = marks; (found = memchr(found, mark, end - found)); *found++ = new_mark) {
        append(records, &(u32){htole32(found - marks)}, INDEX_BYTES);
        append(records, value_at(self, found - marks), self->value_bytes);
    }
}

bool records_fit(Cells *self, Frame records) {
    bool fits = records.length % record_bytes(self) == 0;
    for (size_t at = 0; fits && at < records.length; at += record_bytes(self))
        fits = index_at(records, at) < self->size;
    return fits;
}

void store_records(Cells *self, Frame records, u8 mark) {
    for (size_t at = 0; at < records.length; at += record_bytes(self)) {
        size_t index = index_at(records, at);
        memcpy(value_at(self, index), records.bytes + at + INDEX_BYTES, self->value_bytes);
        ((u8 *)self->marks.buf)[index] = mark;
    }
}

/* Buckets */

bool has_time_at(Cells *self, size_t position) {
    return position + TIME_BITS <= 8 * (size_t)self->value_bytes;
}

i64 clock_lead_us;

PyObject *set_clock_lead(PyObject *Py_UNUSED(module), PyObject *arguments) {
    if (!PyArg_ParseTuple(arguments, "L", &clock_lead_us))
        return NULL;
    Py_RETURN_NONE;
}

/* When the program clock showed 0. The two clocks are read twice, in case the thread lost its core in between. */
static i64 booted_us(void) {
    i64 latest_ns = INT64_MIN;
    for (int reading = 0; reading < 2; reading++) {
        struct timespec wall, uptime;
        clock_gettime(CLOCK_REALTIME, &wall);
        clock_gettime(CLOCK_MONOTONIC, &uptime);
        latest_ns = Py_MAX(latest_ns, (wall.tv_sec - uptime.tv_sec) * 1000000000 + wall.tv_nsec - uptime.tv_nsec);
    }
    return latest_ns / 1000 - clock_lead_us;
}

void append_boot_time(Buffer *records) {
    append(records, &(u64){htole64(booted_us())}, sizeof(u64));
}

i64 take_boot_time(Cells *self, Frame *records) {
    u64 theirs;
    if (records->length % record_bytes(self) != sizeof theirs)
        return 0;
    records->length -= sizeof theirs;
    memcpy(&theirs, records->bytes + records->length, sizeof theirs);
    u64 lag_us = le64toh(theirs) - booted_us(), distance_us = Py_MIN(lag_us, -lag_us);
    return distance_us > SAME_BOOT_US && !(distance_us >> TIME_BITS) ? lag_us : 0;
}

void shift_times(Cells *self, Frame records, size_t position, i64 lag_us) {
    const u64 field = (((u64)1 << TIME_BITS) - 1) << position % 8;
    const size_t field_bytes = (position % 8 + TIME_BITS + 7) / 8;
    for (size_t at = 0; lag_us && at < records.length; at += record_bytes(self)) {
        u8 *bytes = value_at(self, index_at(records, at)) + position / 8;
        u64 word = 0;
        memcpy(&word, bytes, field_bytes);
        word = le64toh(word);
        word = htole64((word & ~field) | ((word + ((u64)lag_us << position % 8)) & field));
        memcpy(bytes, &word, field_bytes);
    }
}

/* What Python sees */

PyObject *collect_cells(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Cells cells;
    u8 mark, new_mark;
    if (!PyArg_ParseTuple(arguments, "y*w*Ibb", &cells.values, &cells.marks, &cells.value_bytes, &mark, &new_mark))
        return NULL;
    measure_cells(&cells);
    Buffer records = {0};
    collect_records(&cells, mark, new_mark, &records);
    release_cells(&cells);
    return bytes_of(&records);
}

PyObject *apply_cells(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Cells cells;
    Frame records;
    int replace;
    if (!PyArg_ParseTuple(arguments, "w*w*Iy#p", &cells.values, &cells.marks, &cells.value_bytes, &records.bytes,
                          &records.length, &replace))
        return NULL;
    measure_cells(&cells);
    bool fits = records_fit(&cells, records);
    u8 *marks = cells.marks.buf;
    for (size_t index = 0; fits && replace && index < cells.size; index++)
        if (marks[index]) {
            memset(value_at(&cells, index), 0, cells.value_bytes);
            marks[index] = DIRTY;
        }
    if (fits)
        store_records(&cells, records, DIRTY);
    release_cells(&cells);
    return PyBool_FromLong(fits);
}
