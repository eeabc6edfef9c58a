"""Random problems, and a judge of their splits that shares no code with the search but `pack`."""

import random
import time
from itertools import count, product

from tasuki.fabric import ArrayNeed, Needs, SwitchModel, TableNeed, pack
from tasuki.split.result import Limits
from tasuki.split.search import EVERY_CLASS, SearchUnit, SplitProblem, Value, solve

TINY = SwitchModel("tiny", 2, 2, 8, 4, 1, 0, 0)
SMALL = SwitchModel("small", 4, 4, 16, 8, 2, 0, 0)


def random_problem(seed, size, *, passes=True):
    """With `passes` it has repeatable units, classes of packet and parking."""
    rng = random.Random(seed)
    reads = [set(rng.sample(range(max(0, i - 7), i), min(i, rng.randint(0, 2)))) for i in range(size)]
    array = ArrayNeed("cells", rng.randint(1, 3))
    array_users = {(first := rng.randrange(size - 1)), first + rng.randint(0, 1)}
    ordered = {i: rng.randrange(i) for i in range(1, size) if rng.random() < 0.15}
    pure = {i for i in range(size) if passes and rng.random() < 0.6} - array_users - set(ordered.values())
    units, values = [], []
    for i in range(size):
        staged = i in array_users or rng.random() < 0.85
        after = [(a, 1) for a in sorted(reads[i])] + ([(ordered[i], 0)] if i in ordered and i % 2 else [])
        sram, tcam = rng.choice([0, 1, 2, 3, 6]) * staged, rng.choice([0, 0, 0, 2, 4]) * staged
        follows = (ordered[i],) if i in ordered else ()
        units.append(
            SearchUnit(
                f"t{i}", sram, tcam, staged, (array,) * (i in array_users), tuple(after), follows, i in pure
            )
        )
        values.append(_random_value(rng, i, tuple(r for r in range(size) if i in reads[r]), passes))
    values.append(Value("port", 9, (), (rng.randrange(size),)))
    overhead_bits = tuple(rng.randint(-8, 3) for _ in range(2)) if passes else (0,)
    return SplitProblem(tuple(units), tuple(values), overhead_bits=overhead_bits)


def _random_value(rng, writer, readers, passes):
    return Value(
        f"v{writer}",
        rng.choice([1, 4, 8, 16, 32]),
        (writer,),
        readers,
        classes=rng.choice([EVERY_CLASS, 1, 2]) if passes else EVERY_CLASS,
    )


def ticks(per_second=200):
    """A clock that goes by how often it is read, so that a test does the same work on any machine."""
    readings = count()
    return lambda: next(readings) / per_second


def search(problem, model=SMALL, *, budget=1000, max_segments=None, **options):
    clock = time.monotonic if options.get("solver") == "exact" else ticks()
    limits = Limits(model, budget, max_segments)
    return solve(
        problem, limits, **{"time_limit_s": 300 if clock is time.monotonic else 1, "clock": clock} | options
    )


def fits(problem, units, model):
    def waits_for(index):
        for earlier, gap in problem.units[index].after:
            if earlier in units:
                yield from [(earlier, gap)] if problem.units[earlier].staged else waits_for(earlier)

    staged = [index for index in sorted(units) if problem.units[index].staged]
    tables = [
        TableNeed(u.name, u.sram_blocks, u.tcam_blocks, tuple((staged.index(a), g) for a, g in waits_for(i)))
        for i, u in ((i, problem.units[i]) for i in staged)
    ]
    arrays = {array for index in units for array in problem.units[index].arrays}
    return pack(Needs(tuple(tables), tuple(arrays)), model, thorough=True) is not None


def cut_bits(problem, segments):
    """A reader takes a value from the last segment, up to its own, in which the writer runs."""
    costs = []
    for cut in range(1, len(segments)):
        done = {unit for segment in segments[:cut] for unit in segment}
        live = [
            value
            for value in problem.values
            if (not value.writers or done & set(value.writers)) and _is_imported(value, segments[cut:])
        ]
        by_class = [
            overhead + sum(value.bits for value in live if value.classes >> number & 1)
            for number, overhead in enumerate(problem.overhead_bits)
        ]
        costs.append(max(0, *by_class))
    return tuple(costs)


def _is_imported(value, segments):
    for segment in segments:
        if set(segment) & set(value.writers):
            return False
        if set(segment) & set(value.readers):
            return True
    return False


def keeps_order(problem, segments):
    where = [[k for k, units in enumerate(segments) if index in units] for index in range(len(problem.units))]
    homes = {}
    for index, unit in enumerate(problem.units):
        if not where[index] or (len(where[index]) > 1 and not unit.repeatable):
            return False
        if any(where[earlier][0] > where[index][0] for earlier in (*dict(unit.after), *unit.follows)):
            return False
        if any(homes.setdefault(array, where[index]) != where[index] for array in unit.arrays):
            return False
    return True


def check(problem, solution, model=SMALL):
    assert keeps_order(problem, solution.segments)
    assert all(fits(problem, units, model) for units in solution.segments)
    assert solution.cut_bits == cut_bits(problem, solution.segments)
    assert solution.lower_bound_bits <= solution.worst_bits


def brute_force(problem, model, most_segments):
    """The least worst cut in bits, by trying every assignment and every set of repeated units."""
    size, packed, best = len(problem.units), {}, None
    readers = {value.writers[0]: value.readers for value in problem.values if value.writers}
    options = [
        [*range(most_segments), *[None] * bool(u.repeatable and readers[i])]
        for i, u in enumerate(problem.units)
    ]
    for choice in product(*options):
        segments = [set() for _ in range(most_segments)]
        for unit in reversed(range(size)):
            for k, units in enumerate(segments):
                if choice[unit] == k or (choice[unit] is None and units & set(readers[unit])):
                    units.add(unit)
        segments = [frozenset(units) for units in segments if units]
        if not keeps_order(problem, segments):
            continue
        worst = max(cut_bits(problem, segments), default=0)
        if best is None or worst < best:
            packed |= {units: fits(problem, units, model) for units in segments if units not in packed}
            best = worst if all(packed[units] for units in segments) else best
    return best
