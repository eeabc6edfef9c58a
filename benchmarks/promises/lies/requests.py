"""Lies about requests, operations and how long they took."""

import numpy as np

from ..probes import TALLY, WRITTEN
from ..record import Note, Record
from .planting import (
    Lie,
    NothingToDoctorError,
    amid_a_fault,
    first_note,
    last_pulse_row,
    stall_a_rollout,
    stall_under_a_lasting_fault,
)


def _slow_fail_over(record: Record) -> None:
    first_note(record, "fault", role="leader", how="kill")["at"] -= 10


def _never_rebuild(record: Record) -> None:
    notes = [note for note in record.notes["copies"] if note["name"] == "probe.pulse" and all(note["loaded"])]
    at = notes[0]["ended"] + 0.001
    fault = {"role": "switch", "how": "kill", "at": at, "struck": at, "until": at + 99}
    record.notes["fault"] = [fault | {"names": notes[0]["loaded"][0][:1]}]
    record.notes["copies"] = [note | {"loaded": notes[0]["loaded"]} for note in notes]


def _leak(kind: str, measure: str) -> Lie:
    """Draws the run out to hours, over which the measure grows by a tenth."""

    def lie(record: Record) -> None:
        if len(record.notes[kind]) < 5:
            raise NothingToDoctorError(f"the record lacks a {kind} sample for each fifth")
        for index, sample in enumerate(record.notes[kind]):
            sample.update(at=index * 600, totals={measure: 1000 + 100 * index / len(record.notes[kind])})

    return lie


def _restored(record: Record) -> Note:
    return first_note(record, "restore", code=0)


def _go_live_under_a_pause(record: Record) -> None:
    """No packet could show it, since all the versions are equal."""
    at = first_note(record, "write", name="probe.pulse")["ended"]
    record.notes["hold"].append({"name": "probe.pulse", "at": at, "until": np.inf})


def _succeed_late(how: str, after_s: float) -> Lie:
    def lie(record: Record) -> None:
        at = record.setup["at"]
        record.notes["fault"] = [{"role": "leader", "how": how, "at": at, "struck": at, "until": at + 10}]
        record.notes["succession"] = [{"at": at, "refused": at + after_s, "succeeded": at + after_s}]

    return lie


LIES: dict[str, list[Lie]] = {
    "acknowledgements_last": [lambda r: last_pulse_row(r).update(version=last_pulse_row(r)["version"] - 1)],
    "keys_apply_once": [
        lambda r: first_note(r, "write", action="repeat")["answer"].update(version=-1),
        lambda r: first_note(r, "write", action="edit")["answer"].update(version=0),
    ],
    "misfits_are_refused": [
        lambda r: first_note(r, "write", action="misfit")["answer"].update(reasons=[]),
        lambda r: first_note(r, "write", action="misfit").update(code="another_reason"),
    ],
    "versions_go_live": [lambda r: last_pulse_row(r).update(live_version=1)],
    "pauses_hold": [_go_live_under_a_pause],
    "rollouts_end": [
        stall_a_rollout,
        stall_under_a_lasting_fault,
        amid_a_fault(stall_a_rollout, "store", "pause"),
    ],
    "leaders_are_replaced": [_succeed_late("kill", 5.6), _succeed_late("pause", 8.8)],
    "successors_lead_in_time": [_succeed_late("kill", 0.4), _succeed_late("pause", 3.6)],
    "requests_are_answered": [lambda r: first_note(r, "write", action="delete").update(status=409)],
    "errors_are_problems": [lambda r: first_note(r, "error").update(is_problem=False)],
    "unknown_keys_are_errors": [lambda r: first_note(r, "unknown_key").update(status=200)],
    "changes_are_audited": [
        lambda r: first_note(r, "event", what="acknowledged", deployment=TALLY).update(author=None)
    ],
    "maintenance_lasts": [lambda r: first_note(r, "drain").update(statuses=[202, 404])],
    "drains_end": [lambda r: first_note(r, "drain").update(state="draining")],
    "operations_end": [lambda r: first_note(r, "operation").update(flaws=["it never ended"])],
    "limits_hold": [lambda r: first_note(r, "switches")["least_room"].update(sram_blocks=[-1, "a switch"])],
    "tenants_are_apart": [lambda r: first_note(r, "trespass", method="DELETE").update(status=204)],
    "backups_restore": [
        lambda r: _restored(r)["versions"].update({"probe.pulse": 1}),
        lambda r: _restored(r)["values"][WRITTEN].append(1),
        lambda r: _restored(r).update(arrivals=_restored(r)["arrivals"][1:]),
    ],
    "successors_are_prompt": [_succeed_late("kill", 1.6), _succeed_late("pause", 4.8)],
    "edits_resume": [_slow_fail_over],
    "copies_return": [_never_rebuild],
    "good_edits_pass": [
        lambda r: r.notes["write"].append(first_note(r, "write", action="edit") | {"status": 409})
    ],
    "memory_levels_off": [_leak("footprint", "switch_mb")],
    "tags_level_off": [_leak("switches", "route_entries")],
    "room_levels_off": [_leak("switches", "stages")],
    "store_levels_off": [_leak("footprint", "store_db_mb")],
}
