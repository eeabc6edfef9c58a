/* Runs packets through a compiled segment. */
#include "machine.h"
#include "hangs.h"

enum {
    END, ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, AND, OR, XOR, SHIFT_LEFT, SHIFT_RIGHT, SHIFT_SIGNED, EQUAL,
    UNEQUAL, LESS, MOVE_IF, DEPOSIT, JUMP_EQUAL, JUMP_UNEQUAL, JUMP_LESS, SKIP, LOOKUP, FETCH, LOAD, STORE,
    MARK, COUNT, TAKE, PUT, PUT_SLICE, PUT_PAYLOAD, CRC, SUM16, XOR32, IDENTITY, RANDOM, ESCAPE, SAVE, RESTORE,
};

/* Bounds a loop whatever the code is. The compiler ends parser loops long before. */
enum { MOST_SCHEDULINGS = 1 << 24 };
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

static inline bool put_slots(Output *output, Slot *slots, u16 first, u32 lane, u64 bits) {
    for (u64 done = 0; done < bits; done += 64)
        if (!put(output, slots[first++][lane], bits - done))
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

static inline u64 crc(Frame input, u64 state, Slot *slots, u16 table) {
    for (size_t i = 0; i < input.length; i++) {
        u8 entry = state ^ input.bytes[i];
        state = slots[(u16)(table + entry / LANES)][entry % LANES] ^ state >> 8;
    }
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

/* Replaces the key in the slots from `first` on with the data of the winning row. */
static inline bool lookup(Machine *self, u16 number, Slot *slots, u16 first, u32 lanes) {
    if (number >= self->table_count)
        return false;
    const Table *table = &self->tables[number];
    u64 key[MOST_KEY_WORDS];
    LANES_IN(lanes) {
        u64 i = 0;
        do
            key[i] = slots[(u16)(first + i)][lane];
        while (++i < table->key_words);
        const u64 *data = table->find(table, key);
        for (i = 0; i < table->data_words; i++)
            slots[(u16)(first + i)][lane] = data[i];
    }
    return true;
}

static inline u64 draw(Machine *self) {
    return mix(mix(0, self->random += 0x2545F4914F6CDD1Du), 1);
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

/* Lanes part at jumps. Those furthest behind run first, so the others are met where they wait. */
typedef struct {
    u32 waiting_at[LANES];
    LaneSet running;
    u32 next, until;
} Schedule;

static inline void park(Schedule *self, u32 lanes, u32 address) {
    EVERY_LANE self->waiting_at[lane] = lanes >> lane & 1 ? address : self->waiting_at[lane];
}

static inline void set_running(Schedule *self, u32 lanes) {
    self->running.bits = lanes;
    EVERY_LANE self->running.words[lane] = -((u64)lanes >> lane & 1);
}

/* A *zone* of code uses registers, so the lanes go through it one at a time, in order.
 * `edges` holds the start and the end of each zone. False means that every lane has finished. */
static inline bool schedule(Schedule *self, const u64 *edges, size_t edge_count, u32 end) {
    u32 first = end, lanes = 0, until = end;
    size_t edge = 0;
    EVERY_LANE first = Py_MIN(first, self->waiting_at[lane]);
    while (edge < edge_count && edges[edge] <= first)
        edge++;
    if (edge < edge_count)
        until = Py_MIN(edges[edge], end);
    if (first == end)
        return false;
    if (edge % 2) {
        u32 lane = 0;
        while (self->waiting_at[lane] >= until)
            lane++;
        first = self->waiting_at[lane];
        lanes = 1 << lane;
    } else
        EVERY_LANE {
            lanes |= (u32)(self->waiting_at[lane] == first) << lane;
            until = Py_MIN(until, self->waiting_at[lane] == first ? end : self->waiting_at[lane]);
        }
    self->next = first;
    self->until = until;
    set_running(self, lanes);
    return true;
}

static inline void jump(Schedule *self, u64 lanes, u32 target) {
    if (!(lanes &= self->running.bits))
        return;
    if (lanes == self->running.bits && target >= self->next) {
        self->next = target;
        return;
    }
    park(self, lanes, target);
    set_running(self, self->running.bits & ~lanes);
    self->until = self->running.bits ? Py_MIN(self->until, target) : 0;
}

#define A slots[in.a][lane]
#define B slots[in.b][lane]
#define D slots[in.d][lane]
#define FRAME packets[lane].frame
#define OUTPUT &workspace->outputs[lane]
#define COMPUTE(value) EVERY_LANE D ^= (D ^ (value)) & order.running.words[lane]; break
#define EACH(effect) LANES_IN(order.running.bits) effect; break
#define TRY(succeeds) EACH(faults |= (u32)!(succeeds) << lane)
#define JUMP_IF(holds) \
    EVERY_LANE taken |= (u64)(holds) << lane; \
    jump(&order, taken, (u32)in.spare_bits << 16 | in.d); \
    break

/* Returns the lanes that faulted. */
WITH_WIDEST_VECTORS static u32 execute(Machine *self, const Packet *packets, size_t count) {
    const Instruction *code = self->code.buf;
    const Bank bank = bank_of(self);
    const u32 end = Py_MIN(self->code.len / sizeof *code, UINT32_MAX);
    Workspace *workspace = self->workspace.buf;
    Slot *slots = workspace->slots;
    Schedule order = {0};
    park(&order, -1u << count, end);
    u32 faults = 0;
    for (u32 turn = 0; schedule(&order, self->zones.buf, self->zones.len / sizeof(u64), end); turn++) {
        if (turn == MOST_SCHEDULINGS)
            return -1;
        while (order.next < order.until) {
            const Instruction in = code[order.next++];
            const u64 mask = ~0ull >> in.spare_bits % 64, shift = in.b % 64;
            u64 taken = 0, *cell;
            switch (in.op) {
            case END:          order.next = end; break;
            case ADD:          COMPUTE((A + B) & mask);
            case SUBTRACT:     COMPUTE((A - B) & mask);
            case MULTIPLY:     COMPUTE((A * B) & mask);
            case DIVIDE:       EACH(D = (B ? A / B : 0) & mask);
            case MODULO:       EACH(D = (B ? A % B : 0) & mask);
            case AND:          COMPUTE(A & B & mask);
            case OR:           COMPUTE((A | B) & mask);
            case XOR:          COMPUTE((A ^ B) & mask);
            case SHIFT_LEFT:   COMPUTE(A << B % 64 & -(u64)(B < 64) & mask);
            case SHIFT_RIGHT:  COMPUTE(A >> B % 64 & -(u64)(B < 64) & mask);
            case SHIFT_SIGNED: COMPUTE((int64_t)A >> Py_MIN(B, 63) & mask);
            case EQUAL:        COMPUTE(A == B);
            case UNEQUAL:      COMPUTE(A != B);
            case LESS:         COMPUTE(A < B);
            case MOVE_IF:      COMPUTE(B ? A : D);
            case DEPOSIT:      COMPUTE((D & ~(mask << shift)) | (A & mask) << shift);
            case JUMP_EQUAL:   JUMP_IF(A == B);
            case JUMP_UNEQUAL: JUMP_IF(A != B);
            case JUMP_LESS:    JUMP_IF(A < B);
            case SKIP:
                LANES_IN(order.running.bits) order.waiting_at[lane] = Py_MIN(order.next + Py_MIN(A, in.b), end);
                order.running.bits = order.until = 0;
                break;
            case LOOKUP:       faults |= lookup(self, in.b, slots, in.d, order.running.bits) ? 0 : -1; break;
            case FETCH:        EACH(D = bank.words[(A + in.b) & bank.wrap]);
            case LOAD:         TRY((cell = element(self, in.b, A, 8)) && (D = *cell, true));
            case STORE:        TRY((cell = element(self, in.b, A, 8)) && (*cell = D, true));
            case MARK:         TRY(mark(self, in.b, A));
            case COUNT:        TRY((cell = element(self, in.b, A, 16)) && (cell[0]++, cell[1] += D, true));
            case TAKE:         TRY(take(FRAME, A, B, slots, in.d, lane));
            case PUT:          TRY(put_slots(OUTPUT, slots, in.a, lane, B));
            case PUT_SLICE:    TRY(put(OUTPUT, A << shift, 64 - in.spare_bits % 64));
            case PUT_PAYLOAD:  TRY(put_payload(OUTPUT, FRAME, slots[SLOT_CURSOR][lane] / 8, B));
            case CRC:          EACH(D = crc(consume(OUTPUT), A, slots, in.b));
            case SUM16:        EACH(D = sum16(consume(OUTPUT)));
            case XOR32:        EACH(D = xor32(consume(OUTPUT)));
            case IDENTITY:     EACH(D = identity(consume(OUTPUT)));
            case RANDOM:       EACH(D = draw(self));
            case ESCAPE:       TRY(escape(self, in.b, consume(OUTPUT), &D));
            case SAVE:
            case RESTORE:      TRY(transfer(self, in, A, slots, lane));
            default:           return -1;
            }
        }
        park(&order, order.running.bits, order.next);
    }
    return faults;
}

static void run_bytecode(Machine *self, Packet *packets, size_t count, u64 now_us) {
    Workspace *workspace = self->workspace.buf;
    Slot *slots = workspace->slots;
    memset(slots, 0, self->variable_count * sizeof *slots);
    for (size_t lane = 0; lane < count; lane++) {
        slots[SLOT_PORT][lane] = packets[lane].port;
        slots[SLOT_LENGTH][lane] = packets[lane].frame.length;
        slots[SLOT_NOW][lane] = now_us;
        slots[SLOT_LIMIT][lane] = UINT64_MAX;
        workspace->outputs[lane].bits = 0;
    }
    /* From compiled code, only an output that is too long can cause a fault. */
    u32 faults = execute(self, packets, count);
    for (size_t lane = 0; lane < count; lane++) {
        const Output *output = &workspace->outputs[lane];
        Frame frame = {output->bytes, Py_MIN(output->bits / 8, slots[SLOT_LIMIT][lane])};
        u64 port = faults >> lane & 1 ? NO_PORT : slots[SLOT_PORT][lane];
        packets[lane] = (Packet){port, slots[SLOT_CARRIED][lane], frame};
    }
}

/* Does for machine code the instructions that loop. `words` are the slots from d on, or for PUT from a on,
 * and the caller has seen to it that there are enough. */
static bool assist(Call *call, u64 opcode, u64 a, u64 b, u64 *words) {
    Machine *self = call->machine;
    Output *output = call->output;
    Frame frame = call->frame;
    bool fine = true;
    output->bits = call->output_bits;
    switch (opcode) {
    case TAKE:
        fine = holds(frame, a, b);
        for (u64 done = 0; fine && done < b; done += 64)
            *words++ = leading_bits(peek(frame, a + done), b - done);
        break;
    case PUT:
        for (u64 done = 0; fine && done < b; done += 64)
            fine = put(output, *words++, b - done);
        break;
    case PUT_PAYLOAD: fine = put_payload(output, frame, a / 8, b); break;
    case CRC:         *words = crc(consume(output), a, ((Workspace *)self->workspace.buf)->slots, b); break;
    case SUM16:       *words = sum16(consume(output)); break;
    case XOR32:       *words = xor32(consume(output)); break;
    case IDENTITY:    *words = identity(consume(output)); break;
    case RANDOM:      *words = draw(self); break;
    case ESCAPE:      fine = escape(self, b, consume(output), words); break;
    }
    call->output_bits = output->bits;
    return fine;
}

static void run_machine_code(Machine *self, Entry *entry, Packet *packets, size_t count, u64 now_us) {
    Workspace *workspace = self->workspace.buf;
    Call call = {
        .input = workspace->input, .tables = self->tables, .regions = self->regions, .bank = bank_of(self),
        .assist = assist, .machine = self,
    };
    for (size_t lane = 0; lane < count; lane++) {
        call.frame = packets[lane].frame;
        call.output = &workspace->outputs[lane];
        call.output_bytes = call.output->bytes;
        call.slots[SLOT_PORT] = packets[lane].port;
        call.slots[SLOT_LENGTH] = call.frame.length;
        call.slots[SLOT_NOW] = now_us;
        call.slots[SLOT_LIMIT] = UINT64_MAX;
        memcpy(workspace->input, call.frame.bytes, call.frame.length);
        packets[lane] = (Packet){NO_PORT, 0, {call.output_bytes, 0}};
        if (entry(&call)) {
            Frame frame = {call.output_bytes, Py_MIN(call.output_bits / 8, call.slots[SLOT_LIMIT])};
            packets[lane] = (Packet){call.slots[SLOT_PORT], call.slots[SLOT_CARRIED], frame};
        }
    }
}

static void run_somehow(Machine *self, Packet *packets, size_t count, u64 now_us) {
    Entry *entry = self->machine_code->entry;
    for (size_t lane = 0; lane < count; lane++)
        entry = packets[lane].frame.length > MAX_OUTPUT_BYTES ? NULL : entry; /* `input` could not hold it */
    if (entry)
        run_machine_code(self, entry, packets, count, now_us);
    else
        run_bytecode(self, packets, count, now_us);
    ticks_without_progress = 0;
}

void machine_run(Machine *self, Packet *packets, size_t count, u64 now_us) {
    if (self->waiting_copies)
        *self->waiting_copies = 0;
    run_somehow(self, packets, count, now_us);
}

void machine_run_copy(Machine *self, Packet *packet) {
    run_somehow(self, packet, 1, 0); /* The port and the time are among what the code has saved. */
}
