/* Runs one packet through a compiled segment. */
#include "machine.h"

/* Bounds a loop whatever the code is. The compiler ends parser loops long before. */
enum { MAX_JUMPS = 1 << 24 };
enum { MARKS_WRITES, MARKS_CHANGED, MARKS_WORDS };

static inline u64 load_big_endian(const u8 *at) {
    u64 word;
    memcpy(&word, at, sizeof word);
    return be64toh(word);
}

static inline u64 leading_bits(u64 word, u64 bits) {
    return bits >= 64 ? word : word & ~(~0ull >> bits);
}

/* The 64 bits from `position` on, which must lie inside the frame. Those past its end are 0. */
static inline u64 peek(Frame frame, u64 position) {
    const u8 *at = frame.bytes + position / 8;
    size_t left = frame.length - position / 8;
    u8 padded[9] = {0};
    if (left < sizeof padded)
        at = memcpy(padded, at, left);
    return load_big_endian(at) << position % 8 | at[8] >> (8 - position % 8);
}

static inline bool take(Frame frame, u64 position, u64 bits, u64 *slots, u16 target) {
    if (bits > frame.length * 8 || position > frame.length * 8 - bits)
        return false;
    for (u64 done = 0; done < bits; done += 64)
        slots[target++] = leading_bits(peek(frame, position + done), bits - done);
    return true;
}

/* Appends the leading `bits` of a word, or all 64, and leaves zeros to the end of the byte. */
static inline bool put(Output *output, u64 word, u64 bits) {
    if (output->bits / 8 >= MAX_OUTPUT_BYTES)
        return false;
    u8 *at = output->bytes + output->bits / 8;
    unsigned used = output->bits % 8;
    word = leading_bits(word, bits);
    u64 merged = htobe64(used ? (u64)at[0] << 56 | word >> used : word);
    memcpy(at, &merged, sizeof merged);
    at[8] = (u8)(word << (8 - used));
    output->bits += bits < 64 ? bits : 64;
    return true;
}

static inline bool put_slots(Output *output, const u64 *slots, u16 first, u64 bits) {
    for (u64 done = 0; done < bits; done += 64)
        if (!put(output, slots[first++], bits - done))
            return false;
    return true;
}

static inline bool put_payload(Output *output, Frame frame, u64 start, u64 most_bytes) {
    size_t held = (output->bits + 7) / 8, added = Py_MIN(frame.length - start, most_bytes);
    if (start > frame.length || held + added > MAX_OUTPUT_BYTES)
        return false;
    memcpy(output->bytes + held, frame.bytes + start, added);
    output->bits = (held + added) * 8;
    return true;
}

/* Empties the output. What it held stays readable, with zeros after it. */
static inline Frame consume(Output *output) {
    Frame held = {output->bytes, (output->bits + 7) / 8};
    memset(output->bytes + held.length, 0, 8);
    output->bits = 0;
    return held;
}

static inline u64 crc(Frame input, u64 state, const u64 *slots, u16 table) {
    for (size_t i = 0; i < input.length; i++)
        state = slots[(u16)(table + (u8)(state ^ input.bytes[i]))] ^ state >> 8;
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
    if (region >= self->region_count || index >= (size_t)self->regions[region].len / size)
        return NULL;
    return (u8 *)self->regions[region].buf + index * size;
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

static bool escape(Machine *self, u16 number, Frame input, u64 *result) {
    PyObject *function = PyTuple_GetItem(self->escapes, number);
    PyObject *value = function ? PyObject_CallFunction(function, "y#", input.bytes, input.length) : NULL;
    if (!value)
        return false;
    *result = PyLong_AsUnsignedLongLongMask(value);
    Py_DECREF(value);
    return !PyErr_Occurred();
}

#define A slots[in.a]
#define B slots[in.b]
#define D slots[in.d]
#define MASK (~0ull >> (in.spare_bits & 63))
#define TARGET ((u64)in.spare_bits << 16 | in.d)
#define REQUIRE(holds) if (!(holds)) return false
#define JUMP_IF(holds, to) if (holds) { REQUIRE(--jumps_left); next = (to); }

/* In the order of their numbers. */
#define INSTRUCTIONS(X) \
    X(END,          return true) \
    X(ADD,          D = (A + B) & MASK) \
    X(SUBTRACT,     D = (A - B) & MASK) \
    X(MULTIPLY,     D = (A * B) & MASK) \
    X(DIVIDE,       D = (B ? A / B : 0) & MASK) \
    X(MODULO,       D = (B ? A % B : 0) & MASK) \
    X(AND,          D = A & B & MASK) \
    X(OR,           D = (A | B) & MASK) \
    X(XOR,          D = (A ^ B) & MASK) \
    X(SHIFT_LEFT,   D = (B < 64 ? A << B : 0) & MASK) \
    X(SHIFT_RIGHT,  D = (B < 64 ? A >> B : 0) & MASK) \
    X(SHIFT_SIGNED, D = ((int64_t)A >> (B < 64 ? B : 63)) & MASK) \
    X(EQUAL,        D = A == B) \
    X(UNEQUAL,      D = A != B) \
    X(LESS,         D = A < B) \
    X(MOVE_IF,      D = B ? A : D) \
    X(DEPOSIT,      D = (D & ~(MASK << in.b % 64)) | (A & MASK) << in.b % 64) \
    X(JUMP_EQUAL,   JUMP_IF(A == B, TARGET)) \
    X(JUMP_UNEQUAL, JUMP_IF(A != B, TARGET)) \
    X(JUMP_LESS,    JUMP_IF(A < B, TARGET)) \
    X(JUMP_TO,      JUMP_IF(true, A)) \
    X(LOOKUP,       lookup(bank, in.b, slots, in.d)) \
    X(FETCH,        D = bank.words[(A + in.b) & bank.wrap]) \
    X(LOAD,         REQUIRE(cell = element(self, in.b, A, 8)); D = *cell) \
    X(STORE,        REQUIRE(cell = element(self, in.b, A, 8)); *cell = D) \
    X(MARK,         REQUIRE(mark(self, in.b, A))) \
    X(COUNT,        REQUIRE(cell = element(self, in.b, A, 16)); cell[0]++; cell[1] += D) \
    X(TAKE,         REQUIRE(take(frame, A, B, slots, in.d))) \
    X(PUT,          REQUIRE(put_slots(output, slots, in.a, B))) \
    X(PUT_SLICE,    REQUIRE(put(output, A << in.b % 64, 64 - in.spare_bits % 64))) \
    X(PUT_PAYLOAD,  REQUIRE(put_payload(output, frame, slots[SLOT_CURSOR] / 8, slots[SLOT_LIMIT]))) \
    X(CRC,          D = crc(consume(output), A, slots, in.b)) \
    X(SUM16,        D = sum16(consume(output))) \
    X(XOR32,        D = xor32(consume(output))) \
    X(IDENTITY,     D = identity(consume(output))) \
    X(RANDOM,       self->random += 0x2545F4914F6CDD1Du; D = mix(mix(0, self->random), 1)) \
    X(ESCAPE,       REQUIRE(escape(self, in.b, consume(output), &D)))

/* Each instruction ends in a jump of its own to the next, which is predicted better than one `switch`. */
#define DISPATCH() \
    in = code[next++ & code_wrap]; \
    REQUIRE(in.op < Py_ARRAY_LENGTH(handlers)); \
    goto *handlers[in.op]
#define ADDRESS(name, effect) &&name,
#define HANDLER(name, effect) name: effect; DISPATCH();

static bool execute(Machine *self, Frame frame, Output *output) {
    static const void *const handlers[] = {INSTRUCTIONS(ADDRESS)};
    const Instruction *code = self->code.buf;
    const u64 code_wrap = self->code.len / sizeof *code - 1;
    const Bank bank = {self->bank.buf, self->bank.len / sizeof(u64) - 1};
    u64 *slots = self->slots.buf, *cell, next = 0, jumps_left = MAX_JUMPS;
    Instruction in;
    DISPATCH();
    INSTRUCTIONS(HANDLER)
}

bool machine_run(Machine *self, u64 port, Frame frame, u64 now_us, Output *output, Verdict *verdict) {
    u64 *slots = self->slots.buf;
    memset(slots, 0, self->variable_count * sizeof *slots);
    slots[SLOT_PORT] = port;
    slots[SLOT_LENGTH] = frame.length;
    slots[SLOT_NOW] = now_us;
    slots[SLOT_LIMIT] = UINT64_MAX;
    output->bits = 0;
    /* A fault drops the packet. From compiled code only an output that is too long can cause one. */
    if (!execute(self, frame, output)) {
        *verdict = (Verdict){.port = NO_PORT};
        return !PyErr_Occurred();
    }
    size_t length = output->bits / 8;
    *verdict = (Verdict){slots[SLOT_PORT], slots[SLOT_CARRIED], Py_MIN(length, slots[SLOT_LIMIT])};
    return true;
}
