/* The machine that runs a compiled segment. ../bytecode.py says what each instruction means.
 *
 * It runs up to 16 packets at once, each in a *lane*, so that an instruction is decoded once for all of
 * them and is a few vector operations. It trusts neither the code nor the bank, and stays inside its own
 * memory whatever they hold:
 *   - a slot number has 16 bits, and there are 65,536 slots;
 *   - the bank has a power of two of words, and addresses wrap round;
 *   - the code, regions, frames and outputs are checked on each access, and a miss drops the packet.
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

/* The slots through which a packet's circumstances go in, and its verdict comes out. */
enum { SLOT_ZERO, SLOT_PORT, SLOT_LENGTH, SLOT_NOW, SLOT_CURSOR, SLOT_CARRIED, SLOT_LIMIT };

typedef struct {
    u8 op, spare_bits;
    u16 d, a, b;
} Instruction;

typedef struct {
    const u64 *words;
    u64 wrap;
} Bank;

typedef u64 Slot[LANES];

/* Writes move nine bytes at a time, hence the slack. */
typedef struct {
    size_t bits;
    u8 bytes[MAX_OUTPUT_BYTES + 120];
} Output;

typedef struct {
    Slot slots[SLOT_COUNT];
    Output outputs[LANES];
} Workspace;

typedef struct {
    PyObject_HEAD
    Py_buffer code, zones, workspace, bank, *regions;
    u16 variable_count; /* so many slots are zeroed for each packet */
    size_t region_count;
    PyObject *escapes;
    u64 random;
} Machine;

typedef struct {
    const u8 *bytes;
    size_t length;
} Frame;

/* The port and the frame go in, and are replaced by what comes out, which lasts until the next run. */
typedef struct {
    u64 port, carried_bytes;
    Frame frame;
} Packet;

/* A bit for each lane, and the same as a word of ones or of zeros for each. */
typedef struct {
    Slot words;
    u32 bits;
} LaneSet;

/* No lane touches another's words, whichever slots overlap. */
#define EVERY_LANE _Pragma("GCC ivdep") _Pragma("GCC unroll 4") for (u64 lane = 0; lane < LANES; lane++)
#define LANES_IN(set) for (u32 left = (set), lane; left && (lane = __builtin_ctz(left), true); left &= left - 1)

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define WITH_WIDEST_VECTORS __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define WITH_WIDEST_VECTORS
#endif

extern PyTypeObject MachineType;

/* The outcome is as if the packets ran one after another. False means that a Python exception is set. */
bool machine_run(Machine *, Packet *packets, size_t count, u64 now_us);

/* Copies the data of the winning row of a table to the slots from `target` on. */
void lookup(Bank, u64 table, Slot *slots, u16 target, u32 lanes);

static inline u64 mix(u64 state, u64 word) {
    __uint128_t product = (__uint128_t)(state ^ word) * 0x9E3779B97F4A7C15u;
    return (u64)(product >> 64) ^ (u64)product;
}
