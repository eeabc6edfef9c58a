/* Runs packets through a compiled segment. */
#include "machine.h"
#include "hangs.h"

const Engine *engine = &PLAIN_ENGINE;

void choose_engine(u32 most_vector_bits) {
    engine = &PLAIN_ENGINE;
#ifdef HAS_WIDE_ENGINES
    if (most_vector_bits >= AVX2_ENGINE.vector_bits && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
        engine = &AVX2_ENGINE;
    if (most_vector_bits >= AVX512_ENGINE.vector_bits && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
        engine = &AVX512_ENGINE;
#endif
    (void)most_vector_bits;
}

/* GCC would clear each slot with a string instruction, which is slow to start. */
WITH_WIDEST_VECTORS __attribute__((optimize("no-tree-loop-distribute-patterns")))
static void run_packets(Machine *self, Packet *packets, size_t count, u64 now_us) {
    Workspace *workspace = self->workspace.buf;
    Slot *slots = workspace->slots;
    Run *run = &workspace->run;
    run->operations = engine->operations, run->machine = self, run->slots = slots, run->faults = 0;
    EVERY_LANE {
        slots[SLOT_ZERO][lane] = slots[SLOT_CURSOR][lane] = slots[SLOT_CARRIED][lane] = run->output_bits[lane] = 0;
        slots[SLOT_NOW][lane] = now_us;
        slots[SLOT_LIMIT][lane] = UINT64_MAX;
    }
    for (size_t lane = 0; lane < count; lane++) {
        slots[SLOT_PORT][lane] = packets[lane].port;
        slots[SLOT_LENGTH][lane] = run->frame_bytes[lane] = packets[lane].frame.length;
        run->frames[lane] = (u64)packets[lane].frame.bytes;
        run->outputs[lane] = (u64)workspace->outputs[lane];
    }
    Entry *entry = self->machine_code->entry;
    self->machine_code->interpreted_runs += !entry;
    /* From compiled code, only an output that is too long can cause a fault. */
    u32 faults = (entry ?: engine->interpret)(run, slots, (1u << count) - 1) ? run->faults : -1u;
    for (size_t lane = 0; lane < count; lane++) {
        Frame frame = {workspace->outputs[lane], Py_MIN(run->output_bits[lane] / 8, slots[SLOT_LIMIT][lane])};
        packets[lane] = faults >> lane & 1 ? (Packet){FAULT_PORT, 0, {frame.bytes, 0}}
                                           : (Packet){slots[SLOT_PORT][lane], slots[SLOT_CARRIED][lane], frame};
    }
    ticks_without_progress = 0;
}

void machine_run(Machine *self, Packet *packets, size_t count, u64 now_us) {
    if (self->waiting_copies)
        *self->waiting_copies = 0;
    run_packets(self, packets, count, now_us);
}

void machine_run_copy(Machine *self, Packet *packet) {
    run_packets(self, packet, 1, 0); /* The port and the time are among what the code has saved. */
}
