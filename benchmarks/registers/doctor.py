"""python -m benchmarks.registers.doctor RECORD: plant lies in a record, each of which one check must find.

The lies are about the first packets, which are sent before any fault.
"""

import copy
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from . import verdicts
from .hosts import Record, read_record
from .tenants import REGISTERS, TENANTS
from .verdicts import Check, Evidence

Lie = Callable[[Record], Record | None]
_PLAIN, _FLOOD, _LOOP = (
    next(n for n, tenant in enumerate(TENANTS) if tenant.name == name) for name in ("plain", "flood", "loop")
)


def _rows(record: Record, tenant: int) -> np.ndarray:
    """Return where the first copies of a tenant's first flow are among the arrivals."""
    sent = record.sent[record.received["serial"]]
    return np.flatnonzero((sent["tenant"] == tenant) & (sent["flow"] == 0) & (record.received["copy"] == 0))


def _set(field: str, value: object) -> Lie:
    def lie(record: Record) -> None:
        record.received[field][_rows(record, _PLAIN)[0]] = value

    return lie


def _recount(tenant: int, register: str, counts: Callable[[np.ndarray], object], *, slot: int = 0) -> Lie:
    """Change what a flow's packets show of one register."""

    def lie(record: Record) -> None:
        where = (_rows(record, tenant), slot, REGISTERS.index(register))
        record.received["counts"][where] = counts(record.received["counts"][where])

    return lie


def _swapped(counts: np.ndarray) -> list[int]:
    return [counts[1], counts[0], *counts[2:]]


def _repeated(counts: np.ndarray) -> list[int]:
    return [counts[0], counts[0], *counts[2:]]


def _misread(record: Record) -> None:
    at = record.received["at"][_rows(record, _PLAIN)[0]] + 0.001
    reading = {"name": "plain", "register": "front_all", "cells": {}, "asked": at, "ended": at}
    record.notes["reading"].append(reading)


def _lose(*, after_a_pause_s: float | None = None) -> Lie:
    def lie(record: Record) -> Record:
        row = _rows(record, _PLAIN)[0]
        if after_a_pause_s:
            at = record.sent["at"][record.received["serial"][row]] - after_a_pause_s
            record.notes["fault"].append(
                {"how": "pause", "node": "spine-a1", "at": at, "struck": at, "until": at + 2}
            )
        return replace(record, received=np.delete(record.received, row))

    return lie


def _lose_as_overtaken(record: Record) -> Record:
    reading = {"began": record.sent["at"][0], "ended": record.sent["at"][0] + 2}
    record.notes["counts"] = [reading | {"drops": {"plain": {"overtaken": 1}}}]
    return _lose(after_a_pause_s=1.1)(record)


def _count_as(drops: dict[str, int]) -> Lie:
    def lie(record: Record) -> Record:
        record.notes["counts"][-1]["drops"]["plain"] = drops
        return _lose()(record)

    return lie


def _report_a_loss(*kinds: str) -> Lie:
    """The last round has these faults, and a loss with no event."""

    def lie(record: Record) -> None:
        last = record.notes["round"][-1]
        last["rows"]["plain"]["register_losses"] += 1
        record.notes["fault"] = [{"how": kind, "at": last["began"] + 0.1} for kind in kinds]
        record.notes["event"] = []

    return lie


def _pass_a_packet(record: Record) -> None:
    first, second = _rows(record, _PLAIN)[:2]
    record.received["at"][first] = record.received["at"][second] + 0.001


LIES: dict[Check, list[Lie]] = {
    verdicts.none_mangled: [
        _set("late", 9999),
        _set("tail", b"other"),
        _set("vni_shifted", 0),
        _set("counts", 0),
    ],
    verdicts.none_duplicated: [lambda r: replace(r, received=np.append(r.received, r.received[:1]))],
    verdicts.no_count_twice: [
        _recount(_PLAIN, "front_all", _repeated),
        _recount(_FLOOD, "leaving_own", _repeated),
        _recount(_LOOP, "back_all", _repeated, slot=1),
    ],
    verdicts.no_count_undone: [_recount(_PLAIN, "front_own", np.flip), _misread],
    verdicts.registers_keep_order: [
        _recount(_PLAIN, "front_own", _swapped),
        _recount(_FLOOD, "leaving_own", _swapped),
        _recount(_LOOP, "back_all", _swapped, slot=1),
        _recount(_PLAIN, "front_own", lambda counts: [counts[0], *counts[1:] + 1]),
    ],
    verdicts.lost_writes_take_two_crashes: [
        _report_a_loss("kill"),
        _report_a_loss("pause", "isolate"),
        _report_a_loss("pause", "kill", "isolate"),
        _report_a_loss("kill", "kill"),
    ],
    verdicts.a_failure_costs_a_second: [_lose(), _lose(after_a_pause_s=1.1)],
    verdicts.overtaken_only_at_failures: [_lose_as_overtaken],
    verdicts.drops_are_counted: [_count_as({}), _count_as({"no_path": 10**9})],
    verdicts.changes_keep_order_at_ports: [_pass_a_packet],
    verdicts.all_comes_to_rest: [lambda r: r.notes["round"][-1].update(unrest=["no packets arrive"])],
}


def found(check: Check, record: Record) -> list[bool]:
    """Say of each of a check's lies whether it gives a breach that the record did not have."""
    known, doctored = set(check(Evidence(record)).breaches), (copy.deepcopy(record) for _ in LIES[check])
    told = (lie(each) or each for lie, each in zip(LIES[check], doctored, strict=True))
    return [bool(set(check(Evidence(each)).breaches) - known) for each in told]


def main() -> int:
    record, missed = read_record(Path(sys.argv[1])), 0
    for check in verdicts.CHECKS:
        results = found(check, record)
        print(f"{check.__name__:32}found {sum(results)} of {len(results)}")
        missed += results.count(False)
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main())
