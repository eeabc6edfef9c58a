/* The instructions that work on one lane after another. The interpreter and machine code both call `operate`. */
#include "machine.h"

enum { MARKS_WRITES, MARKS_CHANGED, MARKS_WORDS };

/* One lane's output. */
typedef struct {
    u8 *bytes;
    u64 *bits;
} Output;

/* The 64 bits from `position` on, which must lie inside the frame. Bits past its end are 0. */
static inline u64 peek(Frame frame, u64 position) {
    const u8 *at = frame.bytes + position / 8;
    size_t left = frame.length - position / 8;
    u8 padded[9] = {0};
    if (left < sizeof padded)
        at = memcpy(padded, at, left);
    return load_big_endian(at) << position % 8 | at[8] >> (8 - position % 8);
}

static inline bool holds(Frame frame, u64 position, u64 bits) {
    return bits <= frame.length * 8 && position <= frame.length * 8 - bits;
}

static inline bool take(Frame frame, u64 position, u64 bits, Slot *slots, u16 target, u32 lane) {
    if (!holds(frame, position, bits))
        return false;
    for (u64 done = 0; done < bits; done += 64)
        slots[target++][lane] = leading_bits(peek(frame, position + done), bits - done);
    return true;
}

/* Appends the leading `bits` of a word, or all 64, and leaves zeros to the end of the byte. */
static inline bool put(Output output, u64 word, u64 bits) {
    if (*output.bits / 8 >= MAX_OUTPUT_BYTES)
        return false;
    u8 *at = output.bytes + *output.bits / 8;
    unsigned used = *output.bits % 8;
    word = leading_bits(word, bits);
    store_big_endian(at, used ? (u64)at[0] << 56 | word >> used : word);
    at[8] = (u8)(word << (8 - used));
    *output.bits += bits < 64 ? bits : 64;
    return true;
}

static inline bool put_slots(Output output, Slot *slots, u16 first, u32 lane, u64 bits) {
    for (u64 done = 0; done < bits; done += 64)
        if (!put(output, slots[first++][lane], bits - done))
            return false;
    return true;
}

static inline bool put_payload(Output output, Frame frame, u64 start, u64 most_bytes) {
    size_t held = (*output.bits + 7) / 8, added = Py_MIN(frame.length - start, most_bytes);
    if (start > frame.length || held + added > MAX_OUTPUT_BYTES)
        return false;
    memcpy(output.bytes + held, frame.bytes + start, added);
    *output.bits = (held + added) * 8;
    return true;
}

/* Empties the output. What it held stays readable, with zeros after it. */
static inline Frame consume(Output output) {
    Frame held = {output.bytes, (*output.bits + 7) / 8};
    memset(output.bytes + held.length, 0, 8);
    *output.bits = 0;
    return held;
}

static inline u64 crc(Frame input, u64 state, const u64 *table) {
    for (size_t i = 0; i < input.length; i++)
        state = table[(u8)(state ^ input.bytes[i])] ^ state >> 8;
    return state;
}

static inline u64 sum16(Frame input) {
    u64 sum = 0;
    for (size_t i = 0; i < input.length; i += 4)
        sum += load_big_endian(input.bytes + i) >> 32;
    while (sum >> 16)
        sum = (sum & 0xFFFF) + (sum >> 16);
    return sum;
}

static inline u64 xor32(Frame input) {
    u64 sum = 0;
    for (size_t i = 0; i < input.length; i += 4)
        sum ^= load_big_endian(input.bytes + i) >> 32;
    return sum;
}

static inline u64 identity(Frame input) {
    u64 value = 0;
    for (size_t i = 0; i < input.length && i < 8; i++)
        value = value << 8 | input.bytes[i];
    return value;
}

/* Element `index` of a region whose elements have `size` bytes, or NULL. */
static inline void *element(Machine *self, u16 region, u64 index, size_t size) {
    if (region >= self->region_count || index >= self->regions[region].length / size)
        return NULL;
    return self->regions[region].bytes + index * size;
}

static bool transfer(Machine *self, Instruction in, u64 first_word, Slot *slots, u32 lane) {
    u64 *words = element(self, in.b, first_word, sizeof(u64));
    if (!words || !element(self, in.b, first_word + in.d - 1, sizeof(u64)))
        return false;
    for (size_t i = 0; i < in.d; i++)
        if (in.op == SAVE)
            words[i] = slots[SLOT_PORT + i][lane];
        else
            slots[SLOT_PORT + i][lane] = words[i];
    return true;
}

static inline bool mark(Machine *self, u16 region, u64 cell) {
    u64 *head = element(self, region, 0, MARKS_WORDS * sizeof(u64));
    u8 *flag = element(self, region, MARKS_WORDS * sizeof(u64) + cell, 1);
    if (!head || !flag)
        return false;
    head[MARKS_WRITES]++;
    head[MARKS_CHANGED] = *flag = 1;
    return true;
}

/* Calls back into Python. An exception drops the packet, as nobody could catch it on the datapath's thread. */
static bool escape(Machine *self, u16 number, Frame input, u64 *result) {
    PyGILState_STATE gil = PyGILState_Ensure();
    PyObject *function = PyTuple_GetItem(self->escapes, number);
    PyObject *value = function ? PyObject_CallFunction(function, "y#", input.bytes, input.length) : NULL;
    if (value)
        *result = PyLong_AsUnsignedLongLongMask(value);
    Py_XDECREF(value);
    bool fine = !PyErr_Occurred();
    PyErr_Clear();
    PyGILState_Release(gil);
    return fine;
}

#define A slots[in.a][lane]
#define B slots[in.b][lane]
#define D slots[in.d][lane]
#define FRAME ((Frame){(const u8 *)run->frames[lane], run->frame_bytes[lane]})
#define OUTPUT ((Output){(u8 *)run->outputs[lane], &run->output_bits[lane]})
#define EACH(effect) LANES_IN(lanes) effect; break
#define TRY(succeeds) EACH(if (!(succeeds)) run->faults |= 1u << lane)

/* Each byte of a CRC waits for the byte before it, so several lanes take their bytes in turn. */
static inline void crc_in_lanes(Run *run, Instruction in, u32 lanes) {
    enum { AT_ONCE = 4, TABLE_SLOTS = 256 / LANES };
    Slot *slots = run->slots;
    const u64 *table = (const u64 *)(slots + Py_MIN(in.b, SLOT_COUNT - TABLE_SLOTS));
    while (__builtin_popcount(lanes) >= AT_ONCE) {
        u32 chosen[AT_ONCE];
        u64 states[AT_ONCE], shortest = UINT64_MAX;
        Frame inputs[AT_ONCE];
        for (u32 i = 0; i < AT_ONCE; i++, lanes &= lanes - 1) {
            const u32 lane = chosen[i] = __builtin_ctz(lanes);
            inputs[i] = consume(OUTPUT), states[i] = A;
            shortest = Py_MIN(shortest, inputs[i].length);
        }
        for (size_t at = 0; at < shortest; at++)
            for (u32 i = 0; i < AT_ONCE; i++)
                states[i] = table[(u8)(states[i] ^ inputs[i].bytes[at])] ^ states[i] >> 8;
        for (u32 i = 0; i < AT_ONCE; i++)
            slots[in.d][chosen[i]] = crc((Frame){inputs[i].bytes + shortest, inputs[i].length - shortest}, states[i], table);
    }
    LANES_IN(lanes) D = crc(consume(OUTPUT), A, table);
}

WITH_WIDEST_VECTORS void operate(Run *run, Instruction in, u32 lanes) {
    Machine *self = run->machine;
    Slot *slots = run->slots;
    const Bank bank = bank_of(self);
    const u64 mask = ~0ull >> in.spare_bits % 64, shift = in.b % 64;
    u64 *cell;
    switch (in.op) {
    case DIVIDE:       EACH(D = (B ? A / B : 0) & mask);
    case MODULO:       EACH(D = (B ? A % B : 0) & mask);
    case FETCH:        EACH(D = bank.words[(A + in.b) & bank.wrap]);
    case LOAD:         TRY((cell = element(self, in.b, A, 8)) && (D = *cell, true));
    case STORE:        TRY((cell = element(self, in.b, A, 8)) && (*cell = D, true));
    case MARK:         TRY(mark(self, in.b, A));
    case COUNT:        TRY((cell = element(self, in.b, A, 16)) && (cell[0]++, cell[1] += D, true));
    case TAKE:         TRY(take(FRAME, A, B, slots, in.d, lane));
    case PUT:          TRY(put_slots(OUTPUT, slots, in.a, lane, B));
    case PUT_SLICE:    TRY(put(OUTPUT, A << shift, 64 - in.spare_bits % 64));
    case PUT_PAYLOAD:  TRY(put_payload(OUTPUT, FRAME, slots[SLOT_CURSOR][lane] / 8, B));
    case CRC:          crc_in_lanes(run, in, lanes); break;
    case SUM16:        EACH(D = sum16(consume(OUTPUT)));
    case XOR32:        EACH(D = xor32(consume(OUTPUT)));
    case IDENTITY:     EACH(D = identity(consume(OUTPUT)));
    case RANDOM:       EACH(D = draw(&self->random));
    case ESCAPE:       TRY(escape(self, in.b, consume(OUTPUT), &D));
    case SAVE:
    case RESTORE:      TRY(transfer(self, in, A, slots, lane));
    default:           run->faults |= lanes;
    }
}
