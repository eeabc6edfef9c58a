/* See shared_rings.h. */
#include "shared_rings.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

/* A ring holds a busy link's backlog of a fifth of a second, since what overflows it is copied four more times.
 * Its header and what it never gives back are whole pages of any size. */
enum { RING_BYTES = 32 << 20, HEADER_BYTES = 64 << 10, FILE_BYTES = HEADER_BYTES + RING_BYTES };
enum { LEAST_ROOM_BYTES = 64 << 10, KEPT_BYTES = 64 << 10 };

struct RingHeader {
    _Atomic u64 given_bytes;     /* by the sender */
    _Atomic u64 tail, is_mapped; /* by the receiver */
};

static u8 *bytes_at(RingHeader *header, u64 position) {
    return (u8 *)header + HEADER_BYTES + position % RING_BYTES;
}

static RingHeader *map_ring(int file) {
    void *ring = mmap(NULL, FILE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (ring == MAP_FAILED)
        return NULL;
    madvise(ring, FILE_BYTES, MADV_DONTFORK); /* A loader must not keep it alive. */
    return ring;
}

static void unmap_ring(RingHeader *header) {
    if (header)
        munmap(header, FILE_BYTES);
}

/* The sender */

int make_ring(RingWriter *self) {
    int file = memfd_create("tasuki-link", MFD_CLOEXEC | MFD_ALLOW_SEALING);
    if (file < 0)
        return -1;
    bool is_sealed = !ftruncate(file, FILE_BYTES) && !fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL);
    if (is_sealed && (self->header = map_ring(file)))
        return file;
    close(file);
    return -1;
}

/* `head` may have skipped to the next lap since the last batch. */
static bool is_empty(RingWriter *self) {
    u64 tail = self->header->tail;
    if (tail > self->tail && tail <= self->given_until)
        self->tail = tail;
    return self->tail >= self->given_until;
}

/* An empty ring starts again at its beginning, so a link touches only as much memory as its backlog needs. */
Buffer room_in_ring(RingWriter *self) {
    if (!self->header || !self->header->is_mapped)
        return (Buffer){0};
    u64 next_lap = (self->head / RING_BYTES + 1) * RING_BYTES;
    if (is_empty(self))
        self->head = self->tail = next_lap, next_lap += RING_BYTES;
    u64 end = self->tail + RING_BYTES;
    if (end > next_lap && end - next_lap > next_lap - self->head) /* There is more room at the beginning. */
        self->head = next_lap;
    else
        end = Py_MIN(end, next_lap);
    if (end - self->head < LEAST_ROOM_BYTES)
        return (Buffer){0};
    return (Buffer){.bytes = bytes_at(self->header, self->head), .room = end - self->head, .is_lent = true};
}

RingPlace give_batch(RingWriter *self, size_t length) {
    RingPlace place = {self->head, length};
    self->reach_bytes = Py_MAX(self->reach_bytes, self->head % RING_BYTES + length);
    if (self->head > self->given_until)
        self->gap_end = self->head, self->gap_bytes = self->head - self->given_until;
    self->given_until = self->head += length;
    self->header->given_bytes = self->given_bytes += length;
    return place;
}

size_t backlog_in_ring(RingWriter *self) {
    if (!self->header || is_empty(self))
        return 0;
    const u64 span_bytes = self->given_until - self->tail;
    return span_bytes - (self->tail < self->gap_end ? Py_MIN(self->gap_bytes, span_bytes) : 0);
}

bool trim_ring(RingWriter *self) {
    if (!self->header || !is_empty(self))
        return self->header;
    size_t kept_bytes = (2 * self->reach_bytes / KEPT_BYTES + 1) * KEPT_BYTES;
    if (kept_bytes < RING_BYTES)
        madvise(bytes_at(self->header, kept_bytes), RING_BYTES - kept_bytes, MADV_REMOVE);
    self->reach_bytes = 0;
    return kept_bytes > KEPT_BYTES;
}

void close_ring_writer(RingWriter *self) {
    unmap_ring(self->header);
    *self = (RingWriter){0};
}

/* The receiver */

/* A file that could shrink would kill its reader. */
void accept_ring(RingReader *self, int file) {
    struct stat status;
    int seals = fcntl(file, F_GET_SEALS);
    if (seals < 0 || !(seals & F_SEAL_SHRINK) || fstat(file, &status) || status.st_size != FILE_BYTES)
        return;
    if ((self->header = map_ring(file)) && !mprotect(bytes_at(self->header, 0), RING_BYTES, PROT_READ))
        self->header->is_mapped = true;
}

bool find_batch(const RingReader *self, RingPlace place, Frame *batch) {
    if (!self->header || place.position < self->tail || place.position % RING_BYTES + place.length > RING_BYTES)
        return false;
    *batch = (Frame){bytes_at(self->header, place.position), place.length};
    return true;
}

void finish_batch(RingReader *self, RingPlace place) {
    self->taken_bytes += place.length;
    self->header->tail = self->tail = place.position + place.length;
}

size_t unread_in_ring(const RingReader *self) {
    u64 given_bytes = self->header ? self->header->given_bytes : 0;
    return given_bytes > self->taken_bytes ? Py_MIN(given_bytes - self->taken_bytes, RING_BYTES) : 0;
}

void close_ring_reader(RingReader *self) {
    unmap_ring(self->header);
    *self = (RingReader){0};
}
