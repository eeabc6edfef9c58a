/* Runs bytecode for all lanes at once. The file that includes this defines `WORDS` and `ENGINE`. */
#include "headers.h"
#include "search.h"

/* Bounds a loop whatever the code is. The compiler ends parser loops long before. */
enum { MOST_SCHEDULINGS = 1 << 24 };

/* Lanes that are at one address. Lanes diverge at jumps. The lanes furthest behind run first, and so catch up
 * with the rest. */
typedef struct {
    u32 address, lanes;
} Party;

/* The parties that wait, by falling address. The first has no lanes, and stands at the end of the code. */
typedef struct {
    Party parties[1 + LANES];
    u32 last;
} Waiting;

static inline void park(Waiting *self, u32 lanes, u32 address) {
    if (!lanes || address >= self->parties[0].address)
        return;
    u32 at = self->last;
    while (self->parties[at].address < address)
        at--;
    if (self->parties[at].address == address) {
        self->parties[at].lanes |= lanes;
        return;
    }
    Party moved = {address, lanes};
    for (self->last++; at++ < self->last;) {
        Party displaced = self->parties[at];
        self->parties[at] = moved, moved = displaced;
    }
}

/* Takes out the lowest lane that waits before an address. */
static inline Party take_first_lane(Waiting *self, u32 before) {
    Party *party = &self->parties[self->last], *first = party;
    for (; party->address < before; party--)
        first = __builtin_ctz(party->lanes) < __builtin_ctz(first->lanes) ? party : first;
    Party taken = {first->address, first->lanes & -first->lanes};
    if (!(first->lanes ^= taken.lanes))
        memmove(first, first + 1, (&self->parties[self->last--] - first) * sizeof *first);
    return taken;
}

/* Takes out the lanes that run next, and says how far they may. Lanes go through a *zone* one at a time, in order,
 * since it uses registers. `edges` holds the start and the end of each zone. */
static inline Party schedule(Waiting *self, const u64 *edges, size_t edge_count, u32 *until) {
    size_t edge = 0;
    while (edge < edge_count && edges[edge] <= self->parties[self->last].address)
        edge++;
    *until = Py_MIN(edge < edge_count ? edges[edge] : UINT32_MAX, self->parties[0].address);
    if (edge % 2)
        return take_first_lane(self, *until);
    *until = Py_MIN(*until, self->parties[self->last - 1].address);
    return self->parties[self->last--];
}

#define A PART(slots[in->a])
#define B PART(slots[in->b])
#define D PART(slots[in->d])
#define ONES (~0ull >> in->spare_bits % 64)
#define IF(holds, words) choose(holds, words, spread(0))
#define COMPUTE(words) { \
        Words result[PARTS]; \
        u64 *target = slots[in->d]; \
        EVERY_PART result[part] = choose(running[part], words, D); \
        EVERY_PART PART(target) = result[part]; \
    } \
    NEXT
#define JUMP_IF(holds) taken = 0; EVERY_PART taken |= bits_of(holds) << part * WORDS; goto jump
/* Each instruction has a jump of its own to the next, which the processor predicts better than a shared one. */
#define NEXT if (++in >= stop) goto stopped; goto *handlers[in->op]

/* Runs a party until it has reached `until`, or has parted so that other lanes are further behind. */
__attribute__((optimize("no-crossjumping"))) static void run_party(Run *run, Waiting *waiting, Party party, u32 until) {
    static const void *const handlers[256] = {
        &&end, &&add, &&subtract, &&multiply, &&other, &&other, &&and, &&or, &&xor, &&shift_left, &&shift_right,
        &&shift_signed, &&equal, &&unequal, &&less, &&move_if, &&deposit, &&jump_equal, &&jump_unequal, &&jump_less,
        &&skip, &&lookup, [FETCH ... COUNT] = &&other, &&take, &&put, [PUT_SLICE ... 255] = &&other,
    };
    const Instruction *code = run->machine->code.buf, *in = code + party.address, *stop = code + until;
    Slot *slots = run->slots;
    u32 lanes = party.lanes, taken, target;
    Mask running[PARTS];
resume:
    EVERY_PART running[part] = mask_of(lanes >> part * WORDS);
    goto *handlers[in->op];
add:          COMPUTE((A + B) & ONES);
subtract:     COMPUTE((A - B) & ONES);
multiply:     COMPUTE((A * B) & ONES);
and:          COMPUTE(A & B & ONES);
or:           COMPUTE((A | B) & ONES);
xor:          COMPUTE((A ^ B) & ONES);
shift_left:   COMPUTE(IF(equal(B / 64, spread(0)), A << B % 64 & ONES));
shift_right:  COMPUTE(IF(equal(B / 64, spread(0)), A >> B % 64 & ONES));
shift_signed: COMPUTE((Words)((SignedWords)A >> (SignedWords)choose(less(B, spread(64)), B, spread(63))) & ONES);
equal:        COMPUTE(IF(equal(A, B), spread(1)));
unequal:      COMPUTE(IF(~equal(A, B), spread(1)));
less:         COMPUTE(IF(less(A, B), spread(1)));
move_if:      COMPUTE(choose(equal(B, spread(0)), D, A));
deposit:      COMPUTE(D ^ ((D ^ A << in->b % 64) & ONES << in->b % 64));
jump_equal:   JUMP_IF(equal(A, B));
jump_unequal: JUMP_IF(~equal(A, B));
jump_less:    JUMP_IF(less(A, B));
lookup:       look_up(run, *in, lanes); NEXT;
take:         take_headers(run, *in, lanes); NEXT;
put:          put_headers(run, *in, lanes); NEXT;
other:        operate(run, *in, lanes); NEXT;
skip:
    for (; lanes; lanes &= ~taken) {
        u64 count = slots[in->a][__builtin_ctz(lanes)];
        taken = 0;
        EVERY_PART taken |= bits_of(equal(A, spread(count))) << part * WORDS;
        park(waiting, lanes & taken, in - code + 1 + Py_MIN(count, in->b));
    }
end:
    return;
jump:
    if (!(taken &= lanes)) {
        NEXT;
    }
    target = Py_MIN((u32)in->spare_bits << 16 | in->d, waiting->parties[0].address);
    if (taken == lanes && code + target > in) {
        in = code + target - 1;
        NEXT;
    }
    park(waiting, taken, target);
    stop = Py_MIN(stop, code + target);
    if ((lanes ^= taken) && ++in < stop)
        goto resume;
stopped:
    park(waiting, lanes, in - code);
}

static u64 interpret(Run *run, Slot *slots, u64 lanes) {
    const Machine *machine = run->machine;
    Waiting waiting = {.parties = {{Py_MIN(machine->code.len / sizeof(Instruction), INT32_MAX), 0}}};
    if (machine->variable_count > FIXED_SLOTS)
        memset(slots[FIXED_SLOTS], 0, (machine->variable_count - FIXED_SLOTS) * sizeof *slots);
    park(&waiting, lanes, 0);
    for (u32 turn = 0, until; waiting.last && turn < MOST_SCHEDULINGS; turn++) {
        Party party = schedule(&waiting, machine->zones.buf, machine->zones.len / sizeof(u64), &until);
        run_party(run, &waiting, party, until);
    }
    return !waiting.last;
}

const Engine ENGINE = {{look_up, take_headers, put_headers, operate}, interpret, 64 * WORDS};
