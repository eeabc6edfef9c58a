/* Runs one packet through a compiled segment. */
#include "machine.h"

enum {
    OP_END, OP_ADD, OP_SUBTRACT, OP_MULTIPLY, OP_DIVIDE, OP_MODULO, OP_AND, OP_OR, OP_XOR,
    OP_SHIFT_LEFT, OP_SHIFT_RIGHT, OP_SHIFT_SIGNED, OP_EQUAL, OP_UNEQUAL, OP_LESS, OP_MOVE_IF, OP_DEPOSIT,
    OP_JUMP_EQUAL, OP_JUMP_UNEQUAL, OP_JUMP_LESS, OP_JUMP_TO, OP_LOOKUP, OP_FETCH,
    OP_LOAD, OP_STORE, OP_MARK, OP_COUNT, OP_TAKE, OP_PUT, OP_PUT_SLICE, OP_PUT_PAYLOAD,
    OP_CRC, OP_SUM16, OP_XOR32, OP_IDENTITY, OP_RANDOM, OP_ESCAPE,
};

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

static inline bool execute(Machine *self, Frame frame, Output *output) {
    const Instruction *code = self->code.buf;
    const u64 code_wrap = self->code.len / sizeof *code - 1;
    const Bank bank = {self->bank.buf, self->bank.len / sizeof(u64) - 1};
    u64 *slots = self->slots.buf, *cell, next = 0, jumps_left = MAX_JUMPS;
    for (;;) {
        const Instruction in = code[next++ & code_wrap];
        switch (in.op) {
        case OP_END:          return true;
        case OP_ADD:          D = (A + B) & MASK; break;
        case OP_SUBTRACT:     D = (A - B) & MASK; break;
        case OP_MULTIPLY:     D = (A * B) & MASK; break;
        case OP_DIVIDE:       D = (B ? A / B : 0) & MASK; break;
        case OP_MODULO:       D = (B ? A % B : 0) & MASK; break;
        case OP_AND:          D = A & B & MASK; break;
        case OP_OR:           D = (A | B) & MASK; break;
        case OP_XOR:          D = (A ^ B) & MASK; break;
        case OP_SHIFT_LEFT:   D = (B < 64 ? A << B : 0) & MASK; break;
        case OP_SHIFT_RIGHT:  D = (B < 64 ? A >> B : 0) & MASK; break;
        case OP_SHIFT_SIGNED: D = ((int64_t)A >> (B < 64 ? B : 63)) & MASK; break;
        case OP_EQUAL:        D = A == B; break;
        case OP_UNEQUAL:      D = A != B; break;
        case OP_LESS:         D = A < B; break;
        case OP_MOVE_IF:      D = B ? A : D; break;
        case OP_DEPOSIT:      D = (D & ~(MASK << in.b % 64)) | (A & MASK) << in.b % 64; break;
        case OP_JUMP_EQUAL:   JUMP_IF(A == B, TARGET); break;
        case OP_JUMP_UNEQUAL: JUMP_IF(A != B, TARGET); break;
        case OP_JUMP_LESS:    JUMP_IF(A < B, TARGET); break;
        case OP_JUMP_TO:      JUMP_IF(true, A); break;
        case OP_LOOKUP:       lookup(bank, in.b, slots, in.d); break;
        case OP_FETCH:        D = bank.words[(A + in.b) & bank.wrap]; break;
        case OP_LOAD:         REQUIRE(cell = element(self, in.b, A, 8)); D = *cell; break;
        case OP_STORE:        REQUIRE(cell = element(self, in.b, A, 8)); *cell = D; break;
        case OP_MARK:         REQUIRE(mark(self, in.b, A)); break;
        case OP_COUNT:        REQUIRE(cell = element(self, in.b, A, 16)); cell[0]++; cell[1] += D; break;
        case OP_TAKE:         REQUIRE(take(frame, A, B, slots, in.d)); break;
        case OP_PUT:          REQUIRE(put_slots(output, slots, in.a, B)); break;
        case OP_PUT_SLICE:    REQUIRE(put(output, A << in.b % 64, 64 - in.spare_bits % 64)); break;
        case OP_PUT_PAYLOAD:  REQUIRE(put_payload(output, frame, slots[SLOT_CURSOR] / 8, slots[SLOT_LIMIT])); break;
        case OP_CRC:          D = crc(consume(output), A, slots, in.b); break;
        case OP_SUM16:        D = sum16(consume(output)); break;
        case OP_XOR32:        D = xor32(consume(output)); break;
        case OP_IDENTITY:     D = identity(consume(output)); break;
        case OP_RANDOM:       self->random += 0x2545F4914F6CDD1Du; D = mix(mix(0, self->random), 1); break;
        case OP_ESCAPE:       REQUIRE(escape(self, in.b, consume(output), &D)); break;
        default:              return false;
        }
    }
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
