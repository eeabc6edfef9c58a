/* The machine that runs a compiled segment. ../bytecode.py says what each instruction means.
 *
 * It trusts neither the code nor the bank, and stays inside its own memory whatever they hold:
 *   - a slot number has 16 bits, and there are 65,536 slots;
 *   - the code and the bank have a power of two of words, and addresses wrap round;
 *   - regions, the frame and the output are checked on each access, and a miss is a fault.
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

enum { SLOT_COUNT = 1 << 16, MAX_OUTPUT_BYTES = 1 << 17, NO_PORT = 0xFFFF };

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

typedef struct {
    PyObject_HEAD
    Py_buffer code, slots, bank, *regions;
    u16 variable_count; /* so many slots are zeroed for each packet */
    size_t region_count;
    PyObject *escapes;
    u64 random;
} Machine;

/* Writes move nine bytes at a time, hence the slack. */
typedef struct {
    size_t bits;
    u8 bytes[MAX_OUTPUT_BYTES + 16];
} Output;

typedef struct {
    const u8 *bytes;
    size_t length;
} Frame;

typedef struct {
    u64 port, carried_bytes;
    size_t length;
} Verdict;

extern PyTypeObject MachineType;

/* Leaves the frame that is to be sent in `output`. False means that a Python exception is set. */
bool machine_run(Machine *, u64 port, Frame, u64 now_us, Output *output, Verdict *);

/* Copies the data of the winning row of a table to the slots from `target` on. */
void lookup(Bank, u64 table, u64 *slots, u16 target);

static inline u64 mix(u64 state, u64 word) {
    __uint128_t product = (__uint128_t)(state ^ word) * 0x9E3779B97F4A7C15u;
    return (u64)(product >> 64) ^ (u64)product;
}
