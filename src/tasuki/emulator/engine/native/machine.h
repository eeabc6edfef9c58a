/* The machine that runs a compiled segment. ../bytecode.py says what each instruction means.
 *
 * It runs up to 16 packets at once, each in a *lane*, so that an instruction is decoded once for all of
 * them and is a few vector operations. It trusts neither the code nor the bank, and stays inside its own
 * memory whatever they hold:
 *   - a slot number has 16 bits, and there are 65,536 slots;
 *   - the bank has a power of two of words, addresses wrap round, and tables are checked as they are opened;
 *   - the code, regions, frames and outputs are checked on each access, and a miss is a fault: the packet goes to FAULT_PORT.
 *
 * Once the same code has been translated to machine code (../jit), that takes the place of the interpreter
 * in lanes/. It does only the arithmetic and the jumps itself, and calls the same `Operations` for the rest.
 */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;

enum { LANES = 16, SLOT_COUNT = 1 << 16, MAX_OUTPUT_BYTES = 1 << 17, NO_PORT = 0xFFFF };
enum { FAULT_PORT = 0x7FFD }; /* as in tasuki.forwarding.packets */
enum { MOST_KEY_WORDS = 4096 };

/* The slots through which a packet's circumstances go in, and its verdict comes out. */
enum { SLOT_ZERO, SLOT_PORT, SLOT_LENGTH, SLOT_NOW, SLOT_CURSOR, SLOT_CARRIED, SLOT_LIMIT, FIXED_SLOTS };

enum {
    END, ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, AND, OR, XOR, SHIFT_LEFT, SHIFT_RIGHT, SHIFT_SIGNED, EQUAL,
    UNEQUAL, LESS, MOVE_IF, DEPOSIT, JUMP_EQUAL, JUMP_UNEQUAL, JUMP_LESS, SKIP, LOOKUP, FETCH, LOAD, STORE,
    MARK, COUNT, TAKE, PUT, PUT_SLICE, PUT_PAYLOAD, CRC, SUM16, XOR32, IDENTITY, RANDOM, ESCAPE, SAVE, RESTORE,
};

typedef struct {
    u8 op, spare_bits;
    u16 d, a, b;
} Instruction;

typedef struct {
    const u64 *words;
    u64 wrap;
} Bank;

/* What the code takes a table's widths to be, in words. */
typedef struct {
    u16 masked_words, range_words, data_words;
} Shape;

/* See indexes/layout.h. Once there are `written` rows, it is looked up as of `revision`. */
typedef struct Rows Rows;
typedef struct {
    const u64 *rows, *index, *summarised;
    u32 row_count, parts, row_words;
    u16 kind, masked_words, key_words, data_words;
    bool has_one_mask;
    Rows *written;
    const u32 *half_rows; /* See `copy_half_rows`. It is NULL for most kinds of table. */
    const u64 *revision, *ends; /* `ends` has, for each row in the bank, the first revision that does not meet it. */
} Table;

/* An array of registers or counters. */
typedef struct {
    u8 *bytes;
    u64 length;
} Region;

typedef u64 Slot[LANES];

typedef struct Machine Machine;
typedef struct Run Run;

/* Does an instruction in some lanes, the lowest first. ../jit/translate.py lists the members of `Operations` too. */
typedef void Operation(Run *, Instruction, u32 lanes);
typedef struct {
    Operation *look_up, *take, *put, *other;
} Operations;

/* Up to 16 packets on their way through the code. `frames` and `outputs` are addresses. */
struct Run {
    Operations operations;
    Machine *machine;
    Slot *slots;
    u64 faults, padding; /* a bit for each lane whose packet could not be run */
    Slot frames, frame_bytes, outputs, output_bits;
};

/* Writes move nine bytes at a time, hence an output's slack. Its size also spreads the outputs over the cache. */
typedef struct {
    Slot slots[SLOT_COUNT];
    Run run;
    u8 outputs[LANES][MAX_OUTPUT_BYTES + 256];
} Workspace;

/* Runs a segment's code. It returns 0 if the code did not end. */
typedef u64 Entry(Run *, Slot *, u64 lanes);

/* What is compiled once for each size of the processor's vectors. */
typedef struct {
    Operations operations;
    Entry *interpret;
    u32 vector_bits;
} Engine;
extern const Engine PLAIN_ENGINE, AVX2_ENGINE, AVX512_ENGINE;

/* A segment's machine code, shared by all its machines. It may arrive while they run, and then stays. */
typedef struct {
    PyObject_HEAD
    Entry *_Atomic entry;
    size_t length;
    u64 interpreted_runs;
} MachineCode;

/* The twin of tasuki.forwarding.packets.CopyAllowance. */
typedef struct {
    double pps, bytes_per_s, packet_s, packets, bytes, saved_s;
    u64 refilled_us;
} Allowance;

/* The twin of tasuki.p4.Queue. */
typedef struct {
    u64 depth, delay_us;
} Queue;

struct Machine {
    PyObject_HEAD
    Py_buffer code, zones, workspace, bank, *region_buffers;
    MachineCode *machine_code;
    Table *tables;
    u32 *half_rows; /* those of all its tables */
    Region *regions;
    u16 variable_count; /* this many slots are zeroed for each packet */
    size_t table_count, region_count;
    PyObject *escapes;
    u64 random;
    u64 revision, floor, through, stamp; /* See tasuki.forwarding.feeds. */
    u64 *waiting_copies;                 /* NULL unless it has a table that fans out. */
    Region queues;                       /* A `Queue` for each port, or empty if it reads none. */
    Allowance allowance;
    u64 turn, spell;       /* those of the loop in which it last ran */
    double turn_s, debt_s; /* its time in that turn, and in that spell beyond what its bytes have earned */
    u64 deferred_until;    /* the turn after the last in which it ran out of time */
};

typedef struct {
    const u8 *bytes;
    size_t length;
} Frame;

/* The port and the frame go in, and are replaced by what comes out, which lasts until the next run. */
typedef struct {
    u64 port, carried_bytes;
    Frame frame;
} Packet;

/* No lane touches another's words, whichever slots overlap. */
#define EVERY_LANE _Pragma("GCC ivdep") _Pragma("GCC unroll 4") for (u64 lane = 0; lane < LANES; lane++)
#define LANES_IN(set) for (u32 left = (set), lane; left && (lane = __builtin_ctz(left), true); left &= left - 1)

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define HAS_WIDE_ENGINES
#define WITH_WIDEST_VECTORS __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define WITH_WIDEST_VECTORS
#endif

extern PyTypeObject MachineType, RowsType;

/* The outcome is as if the packets ran one after another. The caller need not hold the GIL. */
void machine_run(Machine *, Packet *packets, size_t count, u64 now_us);

/* A machine that has `waiting_copies` takes one packet at a time. This makes the next copy of the last one. */
void machine_run_copy(Machine *, Packet *);

/* False means that the bank holds no such table. */
bool open_table(Table *, Bank, u64 number, Shape);

/* Returns how many halves of words `copy_half_rows` needs for a table, or 0 if the table cannot have them. */
size_t count_half_rows(const Table *);
/* Copies a few rows whose words all fit 32 bits, so that a vector compares twice as many keys.
 *
 * First come a mask and the data of a miss. Then come the rows from the last to the first: each has its mask, unless
 * the table `has_one_mask`, and then its value and its data. */
void copy_half_rows(Table *, u32 *halves);

/* Given the number and the data of each lane's best row in the bank, replaces the data where a written row wins. */
void find_written(const Table *, const Slot *key, u32 lanes, const u32 *numbers, const u64 **data);

/* Has all machines use the widest vectors that the processor has, up to a limit. */
void choose_engine(u32 most_vector_bits);
extern const Engine *engine;

Operation operate;

/* False means that a Python exception is set. */
bool use_rows(Table *, Rows *, const u64 *revision);

/* The twin of `choose_revision` in tasuki.forwarding.feeds. */
static inline bool choose_revision(const Machine *machine, u32 carried, bool stamps, u64 *revision) {
    *revision = carried ? machine->through + (int32_t)(carried - (u32)machine->through) : stamps * machine->stamp;
    return *revision >= machine->floor;
}

static inline Bank bank_of(const Machine *machine) {
    return (Bank){machine->bank.buf, machine->bank.len / sizeof(u64) - 1};
}

static inline u64 mix(u64 state, u64 word) {
    __uint128_t product = (__uint128_t)(state ^ word) * 0x9E3779B97F4A7C15u;
    return (u64)(product >> 64) ^ (u64)product;
}

static inline u64 draw(u64 *state) {
    return mix(mix(0, *state += 0x2545F4914F6CDD1Du), 1);
}

static inline u64 load_big_endian(const u8 *at) {
    u64 word;
    memcpy(&word, at, sizeof word);
    return be64toh(word);
}

static inline void store_big_endian(u8 *at, u64 word) {
    word = htobe64(word);
    memcpy(at, &word, sizeof word);
}

static inline u64 leading_bits(u64 word, u64 bits) {
    return bits >= 64 ? word : word & ~(~0ull >> bits);
}
