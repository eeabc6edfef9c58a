"""Makes a program fit in spite of its clones, which can need far more on a link than the packet itself.

First, the values that an egress clone needs are kept on its switch instead of being carried. If that is not
enough, and the entries ask for no clone, the clones are left out. Many programs have a clone for a feature
that is never turned on, and refusing those programs would help nobody. Egress clones are left out first,
since they need the most bytes.
"""

from collections.abc import Callable, Container, Iterable
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.split.result import Split
from tasuki.split.verifier import clones_parsed_otherwise

_LEFT_OUT, _STASHED, _DROPPED = "clones_left_out", "clones_stashed", "later_clones_dropped"
_PIPELINES = {p4.EGRESS_SESSIONS: "egress", p4.INGRESS_SESSIONS: "ingress"}


def split_with_what_fits(
    load: Callable[[tuple[str, ...]], tuple[p4.Program, p4.Entries]],
    split_program: Callable[[p4.Program], Split | Refusal],
    previous: Split | None,
    needed: Container[str] = (),
    *,
    is_deployed: bool = False,
    accepts_loss: bool = False,
) -> tuple[p4.Program, p4.Entries, Split] | Refusal:
    """Split a program, leaving out optional parts until it fits.

    `load` is given the parts to leave out: whole envelopes, or tables of sessions.

    `previous` must be a split of this very source. What it left out is not tried again, so that a change of
    entries needs no new split. But a session brings back the clones. The tables of sessions that are `needed`
    are never left out: writes have filled them.

    A version that `is_deployed` cannot be refused for clones that cannot be parsed again: it would go on with
    an earlier compiler's split, which misparses them. It drops and counts those clones instead. A later
    version of that source goes on dropping them only if it must, and `accepts_loss`.
    """
    program, entries = load(())
    tables = program.tables()
    sessions = [name for name in _PIPELINES if name in tables]
    optional = [p4.WHOLE_ENVELOPES] if p4.EGRESS_SESSIONS in tables else []
    if not any(entries.of(name).rows for name in sessions):
        optional += [name for name in sessions if name not in needed]
    earlier = _warnings_by_subject(previous.warnings if previous else ())
    left_out = {name: earlier[name] for name in optional if name in earlier}
    if is_deployed and p4.LATER_CLONES in earlier:
        left_out[p4.LATER_CLONES] = earlier[p4.LATER_CLONES]
    elif is_deployed or p4.LATER_CLONES in earlier:
        for misparsing in clones_parsed_otherwise(program):
            if not (is_deployed or accepts_loss):
                return Refusal((_loss(misparsing),))
            left_out[p4.LATER_CLONES] = _drop_warning(misparsing)
    refusal: Refusal | None = None
    while True:
        last_tried = program
        if left_out:
            program, entries = load(tuple(left_out))
        # A stash that would not shorten an envelope is not made, and then there is nothing new to try.
        found = refusal if refusal and program == last_tried else split_program(program)
        if isinstance(found, Split):
            if p4.EGRESS_SESSIONS in left_out:
                left_out.pop(p4.WHOLE_ENVELOPES, None)
            return program, entries, replace(found, warnings=tuple(left_out.values()))
        refusal, reason = found, found.reasons[0]
        name = next((name for name in optional if name not in left_out), None)
        if name is None or any(each.proven for each in found.reasons):
            return found
        is_stash = name == p4.WHOLE_ENVELOPES
        left_out[name] = (
            _stash_warning(tables[p4.EGRESS_SESSIONS], reason) if is_stash else _warning(tables[name], reason)
        )


def tables_left_out(warnings: Iterable[Reason]) -> tuple[str, ...]:
    """Return what the program of a split with these warnings was loaded without."""
    return tuple(_warnings_by_subject(warnings))


def _warnings_by_subject(warnings: Iterable[Reason]) -> dict[str, Reason]:
    return {each.subjects[0]: each for each in warnings if each.code in (_LEFT_OUT, _STASHED, _DROPPED)}


def _loss(refusal: Reason) -> Reason:
    message = f"Its ingress clones of later passes would be dropped. {refusal.message}"
    remedy = f"{refusal.remedy} Or give them up with `accept_loss: true` or `tasuki apply --accept-loss`."
    return replace(refusal, code=DATA_LOSS, message=message, remedy=remedy)


def _drop_warning(refusal: Reason) -> Reason:
    message = f"Its ingress clones of later passes are dropped, and counted as clone_lost. {refusal.message}"
    return Reason(_DROPPED, message, subjects=(p4.LATER_CLONES,), remedy=refusal.remedy)


def _stash_warning(sessions: p4.Table, refusal: Reason) -> Reason:
    message = (
        f"What its clones from egress ({sessions.source}) need waits in a register, so all its packets "
        f"visit one switch, whose crash drops the clones under way. Else it is refused: {refusal.message}"
    )
    return Reason(
        _STASHED, message, subjects=(p4.WHOLE_ENVELOPES,), remedy="Have egress read less of a clone."
    )


def _warning(sessions: p4.Table, refusal: Reason) -> Reason:
    message = (
        f"Its clones from {_PIPELINES[sessions.name]} ({sessions.source}) are left out, and a session "
        f"that is written later will not bring them back. With them it is refused: {refusal.message}"
    )
    return Reason(_LEFT_OUT, message, subjects=(sessions.name,), remedy="Have egress read less of a clone.")
