/* Packets back to back, each after its length and its tag, as in tasuki.forwarding.packets.
 * Nothing here needs the GIL, but for `bytes_of` and `add_to`. */
#pragma once
#include "machine.h"

enum { RECORD_HEADER_BYTES = 4, LARGEST_PACKET_BYTES = 0xFFFF, EXCESS = 0x8000, MARKER = 0xFFFF };

typedef int64_t i64;

/* See marks.h. */
typedef struct {
    u64 lane, number;
} Mark;

/* What a node keeps beside each record: the group that it took, the tag that it had here, its revision and mark. */
typedef struct {
    u16 group, tag;
    u32 revision;
    Mark mark;
} Origin;

/* Bytes that are still being written. A buffer that `is_lent` is in a link's ring, and moves out if it must grow. */
typedef struct {
    u8 *bytes;
    size_t used, room;
    bool is_lent;
} Buffer;

#define FOR_EACH(Type, item, buffer) \
    for (Type *item = (Type *)(buffer).bytes; item != NULL && (u8 *)item < (buffer).bytes + (buffer).used; item++)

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

/* Reads records that are in no cache. Each one's place depends on the last one's length, so the processor cannot look
 * ahead by itself. Tags are 32 bits wide here. GCC spills a 16-bit value as 16 bits and loads it as 32, and that load
 * waits for all earlier stores, which are the last packet's and miss the cache. */
typedef struct {
    const u8 *at, *end, *fetched;
} Reader;

enum { CACHE_LINE_BYTES = 64, FETCHED_AHEAD_BYTES = 2048 };

static inline Reader reader_of(Frame records) {
    return (Reader){records.bytes, records.length ? records.bytes + records.length : records.bytes, records.bytes};
}

/* Shows the next record. False at the end, or at a record that is cut short. */
static inline bool peek(const Reader *self, u32 *tag, Frame *packet) {
    u32 header;
    if (self->end - self->at < RECORD_HEADER_BYTES)
        return false;
    memcpy(&header, self->at, sizeof header);
    *tag = le32toh(header) >> 16;
    *packet = (Frame){self->at + RECORD_HEADER_BYTES, le32toh(header) & 0xFFFF};
    return packet->length <= (size_t)(self->end - packet->bytes);
}

/* Goes past the packet that `peek` has shown. */
static inline void pass(Reader *self, Frame packet) {
    self->at = packet.bytes + packet.length;
    const u8 *until = self->at + Py_MIN(self->end - self->at, FETCHED_AHEAD_BYTES);
    for (; self->fetched < until; self->fetched += CACHE_LINE_BYTES)
        __builtin_prefetch(self->fetched);
}

/* A node without memory can no longer account for its packets. So it crashes, which its neighbours can. */
static inline void *resized(void *memory, size_t size) {
    if (!(memory = realloc(memory, size)))
        abort();
    return memory;
}

static inline void make_own(Buffer *self) {
    if (self->is_lent)
        *self = (Buffer){memcpy(resized(NULL, self->used + 1), self->bytes, self->used), self->used, self->used + 1, false};
}

/* Makes room for `length` more bytes, and returns where they go. */
static inline u8 *reserve(Buffer *self, size_t length) {
    if (self->used + length >= self->room) {
        make_own(self);
        self->room = 2 * self->used + length + 256;
        self->bytes = resized(self->bytes, self->room);
    }
    return self->bytes + self->used;
}

static inline void append(Buffer *self, const void *bytes, size_t length) {
    if (length)
        memcpy(reserve(self, length), bytes, length);
    self->used += length;
}

/* Adds `length` bytes that have yet to be written, and returns where they are. */
static inline u8 *extend(Buffer *self, size_t length) {
    u8 *added = reserve(self, length);
    self->used += length;
    return added;
}

static inline void write_header(u8 *record, u32 tag, u32 length) {
    memcpy(record, &(u32){htole32((length & 0xFFFF) | tag << 16)}, RECORD_HEADER_BYTES);
}

/* Returns where the next record goes. */
static inline u8 *write_record(u8 *record, u32 tag, Frame packet) {
    write_header(record, tag, packet.length);
    if (packet.length)
        memcpy(record + RECORD_HEADER_BYTES, packet.bytes, packet.length);
    return record + RECORD_HEADER_BYTES + packet.length;
}

static inline void append_record(Buffer *self, u32 tag, Frame packet) {
    write_record(extend(self, RECORD_HEADER_BYTES + packet.length), tag, packet);
}

static inline Frame contents(Buffer buffer) {
    return (Frame){buffer.bytes, buffer.used};
}

static inline void release(Buffer *self) {
    if (!self->is_lent)
        free(self->bytes);
    *self = (Buffer){0};
}

/* Removes an item of an array. The last takes its place. */
static inline void remove_item(Buffer *items, void *item, size_t size) {
    items->used -= size;
    memmove(item, items->bytes + items->used, size);
}

/* Removes the first bytes. A buffer that is left empty gives its memory back. */
static inline void discard(Buffer *self, size_t length) {
    if (length == self->used)
        release(self);
    else if (length)
        memmove(self->bytes, self->bytes + length, self->used -= length);
}

/* Turns a buffer into a Python object, and leaves it empty. */
static inline PyObject *bytes_of(Buffer *self) {
    PyObject *bytes = PyBytes_FromStringAndSize((char *)self->bytes, self->used);
    release(self);
    return bytes;
}

/* Takes over the reference to `item`. On a failure the list is dropped, and stays NULL. */
static inline void add_to(PyObject **list, PyObject *item) {
    if (!item || (*list && PyList_Append(*list, item) < 0))
        Py_CLEAR(*list);
    Py_XDECREF(item);
}

/* flows.c */
bool is_ip(Frame);
u32 flow_hash(Frame);
u64 fingerprint(Frame);
PyObject *fingerprint_of(PyObject *module, PyObject *arguments);

/* datagrams.c */
enum { MOST_SOURCE_PORTS = 64 };
enum { DATAGRAMS_AT_ONCE = 32, DATAGRAM_SLOT_BYTES = LARGEST_PACKET_BYTES + 1 + 320 };
typedef struct {
    u8 slots[DATAGRAMS_AT_ONCE][DATAGRAM_SLOT_BYTES]; /* An odd size spreads them over the cache. */
} DatagramSlots;
/* `stamp_s` is when it came, by the wall clock, or 0 if its socket does not say. */
typedef void (*DatagramHandler)(void *context, Frame datagram, double stamp_s);
size_t read_datagrams(int socket, DatagramSlots *, size_t enough, DatagramHandler, void *context);
/* Returns the stamp of a socket's next datagram, or INFINITY if it has none. */
double next_stamp_s(int socket);
size_t write_datagrams(const int *sockets, size_t socket_count, Frame header, Frame records);
PyObject *receive_datagrams(PyObject *module, PyObject *arguments);
PyObject *send_datagrams(PyObject *module, PyObject *arguments);

/* pieces.c */
/* `place` is its packets' tag, above their group. */
typedef struct {
    u32 place, earlier; /* the number, from 1, of the piece before it in its bucket */
    Buffer records, origins;
} Piece;
/* Each `Piece` of a batch, and for each packet the number of its piece. */
typedef struct {
    Buffer pieces, numbers;
} Division;
/* Gives each piece's sizes, as its buffers' `room`. The caller points the buffers at memory, and has them filled. */
Division measure_pieces(Frame records, Frame origins, size_t most_bytes);
void fill_pieces(Division *, Frame records, Frame origins);
void release_division(Division *);
PyObject *divide_batch(PyObject *module, PyObject *arguments);
PyObject *readdress_batch(PyObject *module, PyObject *arguments);
PyObject *shed_excess_of_batch(PyObject *module, PyObject *arguments);
PyObject *sort_batch_by_marks(PyObject *module, PyObject *arguments);

/* weight.c */
enum { MOST_URGENCY = 4 };
PyObject *weigh_by_cpu_use(PyObject *module, PyObject *arguments);
void follow_cpu_use(double now); /* This and the next are for a datapath's thread. */
void note_urgency(int urgency, double now);

/* traffic.c */
PyObject *make_packets(PyObject *module, PyObject *arguments);
PyObject *sift_packets(PyObject *module, PyObject *arguments);

/* cells.c */
PyObject *collect_cells(PyObject *module, PyObject *arguments);
PyObject *apply_cells(PyObject *module, PyObject *arguments);

/* ring.c */
PyObject *append_to_ring(PyObject *module, PyObject *arguments);
PyObject *record_checksum(PyObject *module, PyObject *arguments);
PyObject *read_ring(PyObject *module, PyObject *arguments);
PyObject *take_from_ring(PyObject *module, PyObject *arguments);
PyObject *give_ring_a_witness(PyObject *module, PyObject *arguments);
PyObject *touch_ring(PyObject *module, PyObject *arguments);

extern PyTypeObject LoopType, DatapathType;
