/* The traffic generator's work for each packet. The twin of tasuki.emulator.traffic.packets. */
#include "records.h"
#include <math.h>

enum { SIZES = 3, COUNTER_BYTES = 4, NONE = -1, SHARED = -2, DELAY_BUCKETS_PER_DOUBLING = 4 };
enum { UNMARKED, DUPLICATE, UNEXPECTED };
enum { WINDOW_WORDS = 32, WINDOW = (WINDOW_WORDS - 1) * 64 };

typedef struct {
    u32 flow, sequence, sent_us;
    u16 oldest_version, size;
} Trailer;

typedef struct {
    double until, size_bounds[SIZES - 1];
    u64 sent, sent_bytes, number, start, length, padding_bytes[SIZES];
} Source;

typedef struct {
    i64 known, right, slips, highest, newest, counter_at, counter_lead, length, padding_bytes[SIZES];
    u64 seen[WINDOW_WORDS];
} Sink;

typedef struct {
    u32 from_us, for_us, longest_delay_us;
} Stopwatch;

static u8 padding[LARGEST_PACKET_BYTES + 1];

__attribute__((constructor)) static void fill_padding(void) {
    for (size_t i = 0; i < sizeof padding; i++)
        padding[i] = i;
}

/* Returns the first source from `low` on whose share ends after `position`, or else the last. */
static size_t find_source(const Source *sources, size_t low, size_t count, double position) {
    if (sources[low].until > position)
        return low;
    for (size_t high = count - 1; low < high;) {
        size_t middle = (low + high) / 2;
        if (sources[middle].until > position)
            high = middle;
        else
            low = middle + 1;
    }
    return low;
}

PyObject *make_packets(PyObject *Py_UNUSED(module), PyObject *arguments) {
    static Buffer records; /* The GIL guards it. */
    Py_buffer view;
    Frame heads;
    u32 count;
    double offset, size_draw;
    Trailer mark;
    if (!PyArg_ParseTuple(arguments, "w*y#IddIH", &view, &heads.bytes, &heads.length, &count, &offset, &size_draw,
                          &mark.sent_us, &mark.oldest_version))
        return NULL;
    size_t source_count = view.len / sizeof(Source), at = 0;
    records.used = 0;
    for (u32 i = 0; i < count && source_count; i++) {
        at = find_source(view.buf, at, source_count, (i + offset) / count);
        Source *source = (Source *)view.buf + at;
        mark.flow = source->number;
        mark.sequence = source->sent++;
        mark.size = (size_draw >= source->size_bounds[0]) + (size_draw >= source->size_bounds[1]);
        Frame head = slice(heads, source->start, source->length);
        u16 padding_bytes = source->padding_bytes[mark.size], length = head.length + padding_bytes + sizeof mark;
        append(&records, (u8[]){length, length >> 8, 0, 0}, RECORD_HEADER_BYTES);
        append(&records, head.bytes, head.length);
        append(&records, padding, padding_bytes);
        append(&records, &mark, sizeof mark);
        source->sent_bytes += length;
    }
    PyBuffer_Release(&view);
    return PyBytes_FromStringAndSize((char *)records.bytes, records.used);
}

static bool is_first_arrival(Sink *sink, i64 sequence) {
    for (i64 word = sink->highest / 64 + 1, cleared = 0; word <= sequence / 64 && cleared < WINDOW_WORDS; cleared++)
        sink->seen[word++ % WINDOW_WORDS] = 0;
    sink->highest = Py_MAX(sink->highest, sequence);
    if (sink->highest - sequence >= WINDOW)
        return true;
    u64 *word = &sink->seen[sequence / 64 % WINDOW_WORDS], before = *word;
    *word |= 1ull << sequence % 64;
    return *word != before;
}

static bool is_as_expected(const Sink *sink, Frame pattern, Frame datagram, Trailer mark) {
    size_t padding_bytes = (u16)sink->padding_bytes[mark.size];
    if (sink->newest < mark.oldest_version || datagram.length != pattern.length + padding_bytes + sizeof mark ||
        memcmp(datagram.bytes + pattern.length, padding, padding_bytes))
        return false;
    if (sink->counter_at < 0 || (size_t)sink->counter_at + COUNTER_BYTES > pattern.length)
        return !memcmp(datagram.bytes, pattern.bytes, pattern.length);
    size_t after = sink->counter_at + COUNTER_BYTES;
    return !memcmp(datagram.bytes, pattern.bytes, sink->counter_at) &&
           !memcmp(datagram.bytes + after, pattern.bytes + after, pattern.length - after);
}

static void count_right(Sink *sink, Frame datagram, Trailer mark) {
    sink->right++;
    if (sink->counter_lead == SHARED || sink->counter_at < 0 ||
        (size_t)sink->counter_at + COUNTER_BYTES > datagram.length)
        return;
    u32 counter;
    memcpy(&counter, datagram.bytes + sink->counter_at, sizeof counter);
    u32 lead = be32toh(counter) - mark.sequence;
    sink->slips += sink->counter_lead != NONE && sink->counter_lead != lead;
    sink->counter_lead = lead;
}

PyObject *sift_packets(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame records, datagram;
    Py_buffer sinks, patterns, delays, stopwatches;
    u32 now_us;
    if (!PyArg_ParseTuple(arguments, "y#w*y*w*w*I", &records.bytes, &records.length, &sinks, &patterns, &delays,
                          &stopwatches, &now_us))
        return NULL;
    Stopwatch *stopwatch = (size_t)stopwatches.len >= sizeof *stopwatch ? stopwatches.buf : NULL;
    const size_t sink_count = sinks.len / sizeof(Sink), width = sink_count ? patterns.len / sink_count : 0;
    Buffer doubtful = {0};
    for (u16 tag; next_record(&records, &tag, &datagram);) {
        Trailer mark = {.size = SIZES};
        if (datagram.length > sizeof mark)
            memcpy(&mark, datagram.bytes + datagram.length - sizeof mark, sizeof mark);
        size_t row = mark.flow;
        Sink *sink = row < sink_count && mark.size < SIZES ? (Sink *)sinks.buf + row : NULL;
        if (!sink || !sink->known) {
            append_record(&doubtful, UNMARKED, datagram);
            continue;
        }
        u32 delay_us = Py_MAX((int32_t)(now_us - mark.sent_us), 1);
        if (stopwatch && mark.sent_us - stopwatch->from_us < stopwatch->for_us)
            stopwatch->longest_delay_us = Py_MAX(stopwatch->longest_delay_us, delay_us);
        size_t bucket = log2(delay_us) * DELAY_BUCKETS_PER_DOUBLING;
        if (bucket < delays.len / sizeof(u64))
            ((u64 *)delays.buf)[bucket]++;
        Frame pattern = {(u8 *)patterns.buf + row * width, Py_MIN((size_t)sink->length, width)};
        if (!is_first_arrival(sink, mark.sequence))
            append_record(&doubtful, DUPLICATE, datagram);
        else if (!is_as_expected(sink, pattern, datagram, mark))
            append_record(&doubtful, UNEXPECTED, datagram);
        else
            count_right(sink, datagram, mark);
    }
    PyBuffer_Release(&sinks);
    PyBuffer_Release(&patterns);
    PyBuffer_Release(&delays);
    PyBuffer_Release(&stopwatches);
    return bytes_of(&doubtful);
}
