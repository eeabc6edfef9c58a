"""Lies about controllers, meters, digests and packet-ins."""

import numpy as np

from .. import errands
from ..record import Note, Record
from .planting import (
    Lie,
    NothingToDoctorError,
    amid_a_fault,
    expect_clue,
    first_note,
    switch_names,
)


def _tell_a_controller(role: str, what: str, **fields: object) -> Lie:
    def lie(record: Record) -> None:
        at = first_note(record, "controller", role="backup", what="bid")["at"] + 0.001
        record.notes["fault"] = []
        expect_clue(record, record.when(at))
        record.notes["controller"].append({"role": role, "what": what, "at": at, "detail": "", **fields})

    return lie


def _calm_errands(record: Record, errand: int) -> list[Note]:
    """Takes every fault away, and returns the arrivals of this kind."""
    record.notes["fault"] = []
    if not (arrivals := [each for each in record.notes["errand_arrival"] if each["errand"] == errand]):
        raise NothingToDoctorError("no such errand arrived")
    return arrivals


def _lose_an_errand(errand: int) -> Lie:
    def lie(record: Record) -> None:
        lost = _calm_errands(record, errand)[-1]
        record.notes["errand_arrival"].remove(lost)
        record.notes["errand_session"].append({"name": errands.METERED, "at": 0, "until": np.inf})
        at = first_note(record, "errand", serial=lost["serial"])["at"]
        # A breach names only its last few packets.
        record.notes["errand"] = [n for n in record.notes["errand"] if n["at"] <= at or n["errand"] != errand]
        expect_clue(record, record.when(at))

    return lie


def _lose_the_digests(record: Record) -> None:
    record.notes["errand_digest"] = []
    expect_clue(record, "no digest")


def _recolour(colour: int, clue: str) -> Lie:
    """The meter's last hundred packets, as when an edit refills its bucket, or its rate is lost."""

    def lie(record: Record) -> None:
        for arrival in _calm_errands(record, errands.METER)[-100:]:
            arrival["colour"] = colour
        expect_clue(record, clue)

    return lie


def _miscount_dead_ends(reason: str) -> Lie:
    def lie(record: Record) -> None:
        record.notes["statuses"][-1]["rows"][errands.METERED]["drops"][reason] = 0

    return lie


def _steer(action: str, **read: object) -> Lie:
    """After the controller's last step comes one more, and this is read. No node has failed."""

    def lie(record: Record) -> None:
        last = next(step for step in reversed(record.notes["steering"]) if step["read"])
        times = dict.fromkeys(
            ("began", "ended", "asked", "read_by"), record.notes["steering"][-1]["read_by"] + 99
        )
        step = {"action": action, "code": "OK", "key": 0, "value": 10**6, "read": last["read"] | read}
        record.notes["fault"] = []
        record.notes["steering"].append(last | step | times)
        expect_clue(record, record.when(times["began"]))

    return lie


def _lose_the_digests_of_a_paused_host(record: Record) -> None:
    if not (digests := record.notes["errand_digest"]):
        raise NothingToDoctorError("the record has no digest")
    digest = first_note(record, "errand", serial=digests[len(digests) // 2]["serial"])
    span = {"at": digest["at"], "struck": digest["at"], "until": digest["at"] + 5}
    record.notes["fault"] = [{"role": "switch", "how": "pause", "names": switch_names(record), **span}]
    record.notes["errand_digest"] = [each for each in digests if each["serial"] != digest["serial"]]


LIES: dict[str, list[Lie]] = {
    "controllers_see_only_a_delay": [_tell_a_controller("primary", "end", code="UNAVAILABLE")],
    "backups_stay_backups": [
        _tell_a_controller("backup", "write", code="OK"),
        _tell_a_controller("backup", "told", is_primary=True),
    ],
    "written_cells_last": [_steer("cell")],
    "pipelines_clear_or_keep": [
        _steer("VERIFY_AND_COMMIT", cells=[0, 0, 0], rows=[0, 0, 0], packets=10**6),
        _steer("VERIFY_AND_COMMIT", cells=[1, 0, 0], rows=[0, 0, 0], packets=0),
        _steer("VERIFY_AND_COMMIT", cells=[0, 0, 0], rows=[1, 0, 0], packets=0),
        _steer("RECONCILE_AND_COMMIT", cells=[10**6, 0, 0]),
        _steer("RECONCILE_AND_COMMIT", packets=-1),
    ],
    "primaries_hear_everything": [
        _lose_an_errand(errands.PACKET_IN),
        _lose_the_digests,
        amid_a_fault(_lose_the_digests, "controller", "kill"),
        amid_a_fault(_lose_the_digests, "switch", "kill"),
        amid_a_fault(_lose_an_errand(errands.PACKET_IN), "switch", "kill"),
    ],
    "digests_wait": [_lose_the_digests_of_a_paused_host],
    "meters_keep_their_rates": [
        _recolour(0, "too many"),
        _recolour(2, "too few"),
        amid_a_fault(_recolour(0, "too many"), "switch", "kill"),
        amid_a_fault(_recolour(0, "too many"), "switch", "kill", -1),
    ],
    "dead_ends_are_counted": [_miscount_dead_ends("too_many_passes"), _miscount_dead_ends("no_such_port")],
    "errands_lose_nothing": [
        _lose_an_errand(errands.READ),
        amid_a_fault(_lose_an_errand(errands.READ), "switch", "kill"),
    ],
}
