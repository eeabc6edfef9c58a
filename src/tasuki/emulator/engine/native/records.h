/* Packets back to back, each after its length and its tag, as in tasuki.forwarding.packets. */
#pragma once
#include "machine.h"

enum { RECORD_HEADER_BYTES = 4, LARGEST_PACKET_BYTES = 0xFFFF };

/* A bytes object that is still being written. */
typedef struct {
    PyObject *bytes;
    size_t used;
} Growing;

static inline Frame from(Frame frame, size_t start) {
    return start < frame.length ? (Frame){frame.bytes + start, frame.length - start} : (Frame){frame.bytes, 0};
}

static inline Frame slice(Frame frame, size_t start, size_t length) {
    Frame rest = from(frame, start);
    return (Frame){rest.bytes, Py_MIN(length, rest.length)};
}

/* False at the end, where `rest` is left with any record that is cut short. */
static inline bool next_record(Frame *rest, u16 *tag, Frame *packet) {
    if (rest->length < RECORD_HEADER_BYTES)
        return false;
    size_t length = rest->bytes[0] | rest->bytes[1] << 8;
    if (length > rest->length - RECORD_HEADER_BYTES)
        return false;
    *tag = rest->bytes[2] | rest->bytes[3] << 8;
    *packet = (Frame){rest->bytes + RECORD_HEADER_BYTES, length};
    *rest = from(*rest, RECORD_HEADER_BYTES + length);
    return true;
}

/* Makes room for `length` more bytes. NULL means that memory ran out, and what it held is gone. */
static inline u8 *grow(Growing *self, size_t length) {
    size_t needed = self->used + length, room = 2 * needed + 256;
    if (!self->bytes)
        self->bytes = PyBytes_FromStringAndSize(NULL, room);
    else if (needed > (size_t)PyBytes_GET_SIZE(self->bytes))
        _PyBytes_Resize(&self->bytes, room);
    self->used = self->bytes ? needed : 0;
    return self->bytes ? (u8 *)PyBytes_AS_STRING(self->bytes) + needed - length : NULL;
}

static inline bool append_record(Growing *self, u16 tag, Frame packet) {
    u8 header[] = {packet.length, packet.length >> 8, tag, tag >> 8};
    u8 *at = grow(self, sizeof header + packet.length);
    if (at)
        memcpy(mempcpy(at, header, sizeof header), packet.bytes, packet.length);
    return at;
}

static inline bool append_word(Growing *self, u32 word) {
    u8 *at = grow(self, sizeof word);
    if (at)
        memcpy(at, &word, sizeof word);
    return at;
}

/* Gives the bytes away, and starts again empty. */
static inline PyObject *finish(Growing *self) {
    Growing taken = *self;
    *self = (Growing){0};
    if (!taken.bytes)
        return PyBytes_FromStringAndSize(NULL, 0);
    _PyBytes_Resize(&taken.bytes, taken.used);
    return taken.bytes;
}

extern PyTypeObject LoopType;
PyObject *receive_datagrams(PyObject *module, PyObject *arguments);
PyObject *send_datagrams(PyObject *module, PyObject *arguments);
u32 flow_hash(Frame);
