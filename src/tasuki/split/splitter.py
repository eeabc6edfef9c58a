"""The splitter's entry point, which turns a program into its segments.

Two methods in `proposals.py` propose a split: the compiler's search, and the plain split. The one that
carries less is written out, so the compiler's cleverness can never cost a byte or a refusal. But where only
the plain split carries the fabric's jumbo frames, the plain split is chosen.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple, TypeVar

from tasuki import p4
from tasuki.entries.banks import dump_bank
from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import TAG_BYTES, Reason, Refusal, SwitchModel, needs_of, table_blocks
from tasuki.shards import (
    UNSHARDED,
    ArrayShards,
    Sharding,
    choose_sharding,
    program_for_banks,
    sharded_entries,
    sharded_program,
    with_groups_untied,
)
from tasuki.split import search
from tasuki.split.analysis import as_memo_input, verified
from tasuki.split.forking import Isolation, cannot_fork, forked
from tasuki.split.naming import names_of_array_users, stable_names, with_names
from tasuki.split.packaging import segment_of
from tasuki.split.parsing import PREFIX
from tasuki.split.proposals import (
    SearchingCompiler,
    SearchMemo,
    SplitProposal,
    bytes_of,
    memo_of,
    propose_compiled,
    propose_plainly,
    same_plain_cuts,
    unsupported,
)
from tasuki.split.report import (
    envelope_over_budget,
    over_budget,
)
from tasuki.split.result import ALL_PASSES, Limits, Pass, Solver, Split, SplitSegment
from tasuki.split.shard_refusals import of_the_source, refuse_by_size
from tasuki.split.verifier import verify_segment, without_unused_arrays
from tasuki.system.collector import collector_paused
from tasuki.system.side_by_side import Mapper, one_by_one
from tasuki.values.memo import leave, take_what_was_left

_LEAST_PLAIN_BYTES = 1

_LONGEST_MESSAGE = 500

T = TypeVar("T")


def split(
    program: p4.Program,
    limits: Limits,
    *,
    time_limit_s: float,
    clock: Callable[[], float],
    seed: int = 0,
    previous: Split | None = None,
    improve: bool = False,
    solver: Solver = "default",
    passes: Collection[Pass] = ALL_PASSES,
    try_segment: Callable[[SplitSegment, p4.Program], object] = lambda *_: None,
    sharding: Sharding | None = None,
    renames_statements: bool = False,
    on_draft: Callable[[Split], object] | None = None,
    mapper: Mapper = one_by_one,
    on_tried: Callable[[SplitSegment, Any], object] = lambda *_: None,
) -> Split | Refusal:
    """A chain of segments that does what the program does, or why none was found.

    After `previous` it changes as few segments as it can, unless it is asked to `improve` on it.
    `try_segment` is given each new segment, also as loaded, and raises `UnsupportedError` to turn it down.
    What no switch can hold is first cut into shards: as `sharding` says, or else as `sharding_for` does. A
    table that is to be steered has its shards in a row if no split is found for that. A split that will be
    edited `renames_statements`, so that p4c's line numbers change no segment. An offline plan does not, so
    that its reader finds each table under the source's name. `on_draft` is given the likely result
    as soon as there is one, untried. It changes no result. The `mapper` writes and tries segments, perhaps
    in other processes. So what `try_segment` returns is given to `on_tried`, in this one.
    """
    if (envelope_bytes := p4.envelope_bytes(program)) > limits.carried_budget_bytes:
        return Refusal((envelope_over_budget(program, limits),))
    limits = replace(limits, carried_budget_bytes=limits.carried_budget_bytes - envelope_bytes)
    if sharding is None:
        sharding = sharding_for(program, limits, None if improve else previous)
    if sharding and (refusal := refuse_by_size(program, sharding, limits)):
        return refusal
    names = None if not renames_statements else {} if sharding.arrays else names_of_array_users(program)
    growth_bytes = p4.least_growth_bytes(program), p4.greatest_growth_bytes(program)
    completed = partial(
        replace,
        envelope_bytes=envelope_bytes,
        growth_bytes=growth_bytes,
        parses_clones_again=p4.parses_clones_again(program),
        packed_into=limits.models_fingerprint,
    )
    judge = _Judge(limits, previous, try_segment, on_tried, mapper)
    if on_draft and not sharding:
        judge.on_draft = lambda written: on_draft(completed(written))
    why_not_steered: tuple[Reason, ...] = ()
    while True:
        sharded, steered = sharded_program(program, sharding), sharding.steered
        found = _split(
            sharded, names, steered, judge, time_limit_s, clock, seed, previous, improve, solver, passes
        )
        if (
            isinstance(found, Refusal)
            and (untied := with_groups_untied(program, sharding, limits.model)) != sharding
        ):
            sharding = untied
            continue
        if not steered:
            break
        unfit = (
            cannot_fork(found, sharding, limits, has_passes=envelope_bytes > 0)
            if isinstance(found, Split)
            else steered
        )
        if isinstance(found, Split) and not unfit:
            found = judge.packed_and_loaded(forked(found, sharding), replays_the_parser=True)
            if isinstance(found, Split):
                break
        if isinstance(found, Refusal):
            why_not_steered = of_the_source(found, sharding).reasons
        sharding = sharding.in_a_row(unfit or steered)
    if isinstance(found, Refusal) and sharding:
        in_a_row = refuse_by_size(program, sharding, limits) or of_the_source(found, sharding)
        codes = {reason.code for reason in why_not_steered}
        return Refusal((*why_not_steered, *(each for each in in_a_row.reasons if each.code not in codes)))
    if isinstance(found, Refusal):
        return found
    return replace(completed(found), sharding=sharding)


def search_ahead(
    program: p4.Program,
    limits: Limits,
    previous: Split,
    *,
    time_limit_s: float,
    clock: Callable[[], float],
    mapper: Mapper = one_by_one,
) -> None:
    """Do an edit's search, and leave the result in the memo. `split` takes it if it would do the same."""
    budget_bytes, memo = limits.carried_budget_bytes - p4.envelope_bytes(program), memo_of(previous)
    if not memo.start or previous.sharding or budget_bytes < 0 or sharding_for(program, limits, previous):
        return
    if _reserved_names(program) or verified(program):
        return
    named = with_names(program, names_of_array_users(program))
    question = _SearchInputs(named, replace(limits, carried_budget_bytes=budget_bytes), memo, time_limit_s)
    with collector_paused():
        answer = question.run(clock, clock() + time_limit_s, mapper)
    leave(
        question.as_memo_input(), answer, size_bytes=0 if isinstance(answer, Refusal) else answer.memory_bytes
    )


class _SearchInputs(NamedTuple):
    """All that the compiler's proposal depends on."""

    program: p4.Program
    limits: Limits
    memo: SearchMemo
    time_limit_s: float
    steered: Sequence[str] = ()
    seed: int = 0
    improve: bool = False
    solver: Solver = "default"
    passes: frozenset[Pass] = ALL_PASSES

    def as_memo_input(self) -> object:
        return as_memo_input(self.program), self[1:]

    def run(self, clock: Callable[[], float], deadline_s: float, mapper: Mapper) -> SplitProposal | Refusal:
        limits = self.limits
        compiler_for = partial(
            SearchingCompiler,
            self.program,
            solve=partial(search.solve, limits=limits, clock=clock, seed=self.seed, solver=self.solver),
            left_s=lambda: deadline_s - clock(),
            improves=self.improve,
            isolation=Isolation(self.steered, limits.model),
            mapper=mapper,
        )
        return _or_refusal(
            partial(propose_compiled, compiler_for, self.passes, self.memo, limits.carried_budget_bytes)
        )


def sharding_for(
    program: p4.Program,
    limits: Limits,
    previous: Split | None,
    registers: Mapping[str, ArrayShards] | None = None,
    *,
    steers: bool = False,
) -> Sharding:
    """As `choose_sharding`, for the models that the limits allow.

    A cluster uses steering (`steers`). An offline plan does not, since its format has every packet run every
    segment.
    """
    earlier = previous.sharding if previous else UNSHARDED
    return choose_sharding(
        program,
        limits.model,
        limits.larger,
        earlier=earlier,
        registers=registers,
        steers=steers and limits.may_steer,
    )


class _Judge:
    """Checks the limits on segments as they are written and loaded, and not on any estimate."""

    def __init__(
        self,
        limits: Limits,
        previous: Split | None,
        try_segment: Callable[[SplitSegment, p4.Program], object],
        on_tried: Callable[[SplitSegment, Any], object],
        mapper: Mapper,
    ) -> None:
        self.limits, self._previous, self._try_segment = limits, previous, try_segment
        self._on_tried, self.mapper = on_tried, mapper
        self.on_draft: Callable[[Split], object] | None = None
        self._passed = {segment.program for segment in previous.segments} if previous else set()
        self._packed = (
            self._passed if previous and previous.packed_into == limits.models_fingerprint else set()
        )

    def send_draft(self, proposal: SplitProposal | Refusal | None, memo: SearchMemo) -> None:
        """Give `on_draft` the first proposal that is within the budget."""
        if (
            self.on_draft
            and isinstance(proposal, SplitProposal)
            and proposal.carried_bytes <= self.limits.carried_budget_bytes
        ):
            earlier = zip(memo.outlines, self._previous.segments if self._previous else (), strict=False)
            if isinstance(draft := _or_refusal(partial(proposal.draft, dict(earlier))), Split):
                self.on_draft(draft)
            self.on_draft = None

    def decide(self, proposal: SplitProposal | Refusal) -> Split | Refusal:
        if isinstance(proposal, Refusal):
            return proposal
        if proposal.carried_bytes > self.limits.carried_budget_bytes:
            return Refusal((over_budget(proposal.explain(), self.limits),))
        return self.packed_and_loaded(proposal.write(), replays_the_parser=proposal.replays_the_parser)

    def packed_and_loaded(self, written: Split, *, replays_the_parser: bool) -> Split | Refusal:
        for number, segment in enumerate(written.segments):
            if segment.program not in self._packed and not self.limits.any_holds(segment.needs):
                message = f"Segment {number} of the best split found was not found to pack into a switch."
                return Refusal((Reason("stages", message, remedy="Shrink its largest tables."),))
        return self.loaded(written, replays_the_parser=replays_the_parser)

    def loaded(self, written: Split, *, replays_the_parser: bool) -> Split | Refusal:
        """Check that each segment loads.

        A switch would find a fault only once it has been emptied, and the version acknowledged.
        """

        def try_one(number: int) -> object:
            try:
                program = p4.load_segment(written.segments[number].program)
                reason = verify_segment(program, replays_the_parser=replays_the_parser)
                return reason or self._try_segment(written.segments[number], program)
            except (InputError, UnsupportedError) as error:
                message = f"A switch could not load segment {number} of the best split found: {error}"
                return Reason("unsupported", message, remedy="Shrink or simplify the program.")

        new = [number for number, each in enumerate(written.segments) if each.program not in self._passed]
        for outcome, number in zip(self.mapper(try_one, new), new, strict=True):
            if isinstance(outcome, Reason):
                return Refusal((outcome,))
            self._on_tried(written.segments[number], outcome)
        return written


def _split(
    program: p4.Program,
    new_names: dict[str, str] | None,
    steered: Sequence[str],
    judge: _Judge,
    time_limit_s: float,
    clock: Callable[[], float],
    seed: int,
    previous: Split | None,
    improve: bool,
    solver: Solver,
    passes: Collection[Pass],
) -> Split | Refusal:
    deadline_s, limits = clock() + time_limit_s, judge.limits
    if refusal := _reserved_names(program) or verified(program):
        return refusal
    needs_the_search = bool(limits.carving or steered)
    if not needs_the_search and (whole := _unsplit(program, new_names, limits, previous)):
        return judge.loaded(whole, replays_the_parser=False)
    program = with_names(program, new_names or {})
    with collector_paused():
        if solver == "plain":
            return judge.decide(propose_plainly(program, limits))
        memo, usual_bytes = memo_of(previous), previous.carried_bytes if previous and not improve else -1
        same = same_plain_cuts(program, limits, memo.landmarks, usual_bytes) if memo.landmarks else None
        judge.send_draft(same, memo)
        if same and not needs_the_search and isinstance(kept := judge.decide(same), Split):
            return kept
        question = _SearchInputs(
            program, limits, memo, time_limit_s, tuple(steered), seed, improve, solver, frozenset(passes)
        )
        compiled = take_what_was_left(question.as_memo_input()) or question.run(
            clock, deadline_s, judge.mapper
        )
        judge.send_draft(compiled, memo)
        if solver != "default" or needs_the_search:
            return judge.decide(compiled)
        found = _no_worse_than_plain(program, judge, compiled, usual_bytes)
        return _for_jumbo_frames(program, judge, found) if isinstance(found, Split) else found


def _for_jumbo_frames(program: p4.Program, judge: _Judge, found: Split) -> Split:
    """Replace a split that cannot carry the fabric's longest frames by the plain one, if that fits."""
    limits = judge.limits
    tenant_mtu_bytes = limits.mtu_bytes - TAG_BYTES - found.carried_bytes
    if found.frame_limit_bytes is None or found.frame_limit_bytes >= tenant_mtu_bytes:
        return found
    plain = judge.decide(propose_plainly(program, limits, limits.carried_budget_bytes + 1))
    if (
        isinstance(plain, Refusal)
        or limits.mtu_bytes - TAG_BYTES - plain.carried_bytes <= found.frame_limit_bytes
    ):
        return found
    return plain


def _no_worse_than_plain(
    program: p4.Program, judge: _Judge, compiled: SplitProposal | Refusal, usual_bytes: int
) -> Split | Refusal:
    """Return the compiler's split, or the plain split if that carries less.

    An edit that has added no byte keeps its segments, since the plain split would replace them all.
    """
    budget_bytes = judge.limits.carried_budget_bytes

    def plainly(below_bytes: int) -> Split | Refusal:
        return judge.decide(propose_plainly(program, judge.limits, below_bytes))

    is_compared = isinstance(compiled, SplitProposal) and compiled.carried_bytes > max(
        usual_bytes, _LEAST_PLAIN_BYTES
    )
    if is_compared:
        plain = plainly(below_bytes=int(bytes_of(compiled)))
        if isinstance(plain, Split) or plain.reasons[0].code == "metadata_budget":
            return plain
    found = _or_refusal(partial(judge.decide, compiled))
    if isinstance(found, Split) or (is_compared and found.reasons[0].code == "metadata_budget"):
        return found
    plain = plainly(below_bytes=budget_bytes + 1)
    return plain if isinstance(plain, Split) else found


def _or_refusal(compile_cleverly: Callable[[], T | Refusal]) -> T | Refusal:
    """Turn any error in the compiler into a refusal, so that the plain split is still tried."""
    try:
        return compile_cleverly()
    except UnsupportedError as error:
        return unsupported(error)
    except Exception as error:
        return Refusal((Reason("internal_error", f"The splitter failed with {error!r}."[:_LONGEST_MESSAGE]),))


def segment_entries(program: p4.Program, split: Split, entries: p4.Entries) -> tuple[bytes, ...]:
    """Each segment's entries file. A table keeps its keys and actions, so its entries are the source's."""
    signatures = {name: p4.signature_of(program.tables()[name], program) for name in split.sharding.tables}
    entries = sharded_entries(entries, signatures, split.sharding)
    program, banks = program_for_banks(program, split.sharding), []
    for segment in split.segments:
        registers = {register.name for register in segment.registers}
        banks.append(dump_bank(entries.restrict(set(segment.tables), registers), program))
    return tuple(banks)


def _reserved_names(program: p4.Program) -> Refusal | None:
    names = (*program.headers, *program.parser.states, *(node.name for node in program.nodes()))
    if not (reserved := tuple(name for name in names if name.startswith(PREFIX))):
        return None
    message = f"Names that begin with {PREFIX} are the compiler's own."
    return Refusal((Reason("unsupported", message, subjects=reserved, remedy="Rename them."),))


def _unsplit(
    program: p4.Program, new_names: dict[str, str] | None, limits: Limits, previous: Split | None
) -> Split | None:
    """A program that fits one switch runs as it was written. A tight fit is worth one thorough look."""
    if _overflows(program, limits.model):
        return None
    if not limits.holds(needs_of(program), thorough=previous is None or len(previous.segments) <= 1):
        return None
    if new_names is not None:
        program = with_names(program, stable_names(program) | new_names)
    return Split((segment_of(without_unused_arrays(program)),), 0)


def _overflows(program: p4.Program, model: SwitchModel) -> bool:
    """Say whether a program's tables exceed a switch's slots or blocks. This is faster than `needs_of`."""
    slots = sram_blocks = tcam_blocks = 0
    for table in program.tables().values():
        sram, tcam = table_blocks(table, program)
        slots, sram_blocks, tcam_blocks = slots + bool(table.keys), sram_blocks + sram, tcam_blocks + tcam
        if (
            slots > model.stages * model.tables_per_stage
            or sram_blocks > model.stages * model.sram_blocks_per_stage
            or tcam_blocks > model.stages * model.tcam_blocks_per_stage
        ):
            return True
    return False
