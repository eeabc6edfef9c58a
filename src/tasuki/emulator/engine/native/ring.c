/* See ring.h. */
#include "ring.h"

#include <sys/mman.h>

enum { PAGE_BYTES = 4096 };
static const u64 GOLDEN_RATIO = 0x9E3779B97F4A7C15;

static size_t room_of(Py_buffer *ring) {
    return ring->len - RING_HEAD_BYTES;
}

static u8 *byte_at(Py_buffer *ring, u64 position) {
    return (u8 *)ring->buf + RING_HEAD_BYTES + position % room_of(ring);
}

/* Returns how many of these bytes come before the ring wraps round. */
static size_t before_the_end(Py_buffer *ring, u64 position, size_t length) {
    return Py_MIN(length, room_of(ring) - position % room_of(ring));
}

static void copy_in(Py_buffer *ring, u64 position, const u8 *bytes, size_t length) {
    size_t first = before_the_end(ring, position, length);
    memcpy(byte_at(ring, position), bytes, first);
    memcpy(byte_at(ring, 0), bytes + first, length - first);
}

/* Each step can be undone, so damage to one word always shows. The position tells a record from an older lap's. */
static u64 checksum(u64 position, Frame record) {
    u64 sum = ~position * GOLDEN_RATIO + record.length;
    for (size_t at = 0; at < record.length; at += sizeof(u64)) {
        u64 word = 0;
        if (record.length - at >= sizeof word)
            memcpy(&word, record.bytes + at, sizeof word);
        else
            memcpy(&word, record.bytes + at, record.length - at);
        sum = (sum ^ le64toh(word)) * GOLDEN_RATIO;
        sum ^= sum >> 32;
    }
    return sum;
}

bool is_ring(Py_buffer *ring) {
    if (ring->len <= RING_HEAD_BYTES || (uintptr_t)ring->buf % sizeof(u64))
        return PyErr_Format(PyExc_ValueError, "a ring must be aligned, and longer than its head");
    return true;
}

static void set_appended(Py_buffer *ring, u64 position) {
    __atomic_store_n(&((RingHead *)ring->buf)->appended, position, __ATOMIC_RELEASE);
    __atomic_store_n((u64 *)((u8 *)ring->buf + RING_WITNESS_AT), position, __ATOMIC_RELEASE);
}

bool ring_append(Py_buffer *ring, Frame record) {
    RingHead *head = ring->buf;
    if (!head)
        return true;
    u64 start = head->appended, end = start + sizeof(RecordHead) + record.length;
    if (end - __atomic_load_n(&head->taken, __ATOMIC_ACQUIRE) > room_of(ring))
        return false;
    RecordHead first = {htole32(record.length), htole64(checksum(start, record))};
    copy_in(ring, start, (u8 *)&first, sizeof first);
    copy_in(ring, start + sizeof first, record.bytes, record.length);
    set_appended(ring, end);
    return true;
}

/* What Python sees */

static PyObject *finish(Py_buffer *ring, PyObject *result) {
    PyBuffer_Release(ring);
    return result;
}

PyObject *append_to_ring(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer ring;
    Frame record;
    if (!PyArg_ParseTuple(arguments, "w*y#", &ring, &record.bytes, &record.length))
        return NULL;
    return finish(&ring, is_ring(&ring) ? PyBool_FromLong(ring_append(&ring, record)) : NULL);
}

PyObject *record_checksum(PyObject *Py_UNUSED(module), PyObject *arguments) {
    u64 position;
    Py_buffer record;
    if (!PyArg_ParseTuple(arguments, "Ky*", &position, &record))
        return NULL;
    return finish(&record, PyLong_FromUnsignedLongLong(checksum(position, (Frame){record.buf, record.len})));
}

PyObject *read_ring(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer ring;
    if (!PyArg_ParseTuple(arguments, "y*", &ring))
        return NULL;
    if (!is_ring(&ring))
        return finish(&ring, NULL);
    RingHead *head = ring.buf;
    u64 start = head->taken, length = __atomic_load_n(&head->appended, __ATOMIC_ACQUIRE) - start;
    length = length <= room_of(&ring) ? length : 0;
    size_t first = before_the_end(&ring, start, length);
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, length);
    if (bytes) {
        memcpy(PyBytes_AS_STRING(bytes), byte_at(&ring, start), first);
        memcpy(PyBytes_AS_STRING(bytes) + first, byte_at(&ring, 0), length - first);
    }
    return finish(&ring, Py_BuildValue("KN", start, bytes));
}

PyObject *take_from_ring(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer ring;
    u64 position;
    if (!PyArg_ParseTuple(arguments, "w*K", &ring, &position))
        return NULL;
    if (!is_ring(&ring))
        return finish(&ring, NULL);
    RingHead *head = ring.buf;
    __atomic_store_n(&head->taken, position, __ATOMIC_RELEASE);
    if (position > __atomic_load_n(&head->appended, __ATOMIC_ACQUIRE))
        set_appended(&ring, position);
    return finish(&ring, Py_NewRef(Py_None));
}

PyObject *give_ring_a_witness(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer ring;
    int descriptor;
    if (!PyArg_ParseTuple(arguments, "w*i", &ring, &descriptor))
        return NULL;
    if (!is_ring(&ring))
        return finish(&ring, NULL);
    u8 *page = (u8 *)ring.buf + RING_WITNESS_AT;
    if (mmap(page, sizeof(u64), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor, 0) == MAP_FAILED)
        return finish(&ring, PyErr_SetFromErrno(PyExc_OSError));
    return finish(&ring, Py_NewRef(Py_None));
}

PyObject *touch_ring(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer ring;
    u64 length;
    if (!PyArg_ParseTuple(arguments, "w*K", &ring, &length))
        return NULL;
    if (!is_ring(&ring))
        return finish(&ring, NULL);
    Py_BEGIN_ALLOW_THREADS
    u64 start = __atomic_fetch_or(&((RingHead *)ring.buf)->appended, 0, __ATOMIC_RELAXED);
    for (u64 at = start; at < start + Py_MIN(length, room_of(&ring)); at += PAGE_BYTES) {
        u8 *byte = byte_at(&ring, at), seen = __atomic_load_n(byte, __ATOMIC_RELAXED);
        __atomic_compare_exchange_n(byte, &seen, seen, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED);
    }
    Py_END_ALLOW_THREADS
    return finish(&ring, Py_NewRef(Py_None));
}
