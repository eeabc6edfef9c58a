"""Lies about writes of entries, and what edits do to them."""

from itertools import pairwise

from ..probes import CONTROLLED, WRITTEN
from ..record import Note, Record
from .planting import (
    Lie,
    NothingToDoctorError,
    amid_a_fault,
    arrivals_of,
    expect_clue,
    first_note,
    last_pulse_row,
    stall_under_a_lasting_fault,
)


def _show_write(value: int) -> Lie:
    def lie(record: Record) -> None:
        record.received["count"][arrivals_of(record, WRITTEN)[-1]] = value

    return lie


def _ledger_step(record: Record, action: str, **fields: object) -> tuple[Note, Note]:
    """The first such step that changed the entries, with the one before it."""
    for before, step in pairwise(record.notes["ledger"]):
        if (fields | {"action": action}).items() <= step.items() and step["read"]["rows"] != before["read"][
            "rows"
        ]:
            return before, step
    raise NothingToDoctorError(f"no {action} changed the ledger")


def _lose_a_write(record: Record) -> None:
    before, step = _ledger_step(record, "write")
    step["read"]["rows"] = before["read"]["rows"]
    expect_clue(record, f"write at {record.when(step['began'])}")


def _spoil_the_ledger(action: str) -> Lie:
    def lie(record: Record) -> None:
        step = first_note(record, "ledger", action=action)
        step["read"]["rows"] = [["rows", 9, 9]]
        expect_clue(record, f"{action} at {record.when(step['began'])}")

    return lie


def _show_a_row_from_before_a_write(record: Record) -> None:
    for before, step in pairwise(record.notes["ledger"]):
        if step["action"] == "write" and step["status"] == 200 and step["packets"]:
            _, table, key, _ = step["changes"][0]
            old = next((row[2] for row in before["read"]["rows"] if row[:2] == [table, key]), 0)
            shown = {r[0]: r[2] for r in step["read"]["rows"] if r[1] == key and r[0] != "ranked"} | {
                table: old
            }
            packet = next(packet for packet in step["packets"] if packet["key"] == key)
            arrival = {
                "serial": packet["serial"],
                "at": packet["at"],
                "is_icmp": False,
                "rows": 0,
                "extra": 0,
                "ranked": next((row[2] for row in step["read"]["rows"] if row[0] == "ranked"), 0),
            }
            record.notes["ledger_arrival"].append(arrival | shown)


def _let_a_later_row_win(record: Record) -> None:
    for step in record.notes["ledger"]:
        ranked = [value for table, _, value in step["read"]["rows"] if table == "ranked"]
        serials = {packet["serial"] for packet in step["packets"]}
        for arrival in record.notes["ledger_arrival"]:
            if len(ranked) > 1 and arrival["serial"] in serials:
                arrival["ranked"] = ranked[1]


def _hold_a_write_under_a_lasting_fault(record: Record) -> None:
    stall_under_a_lasting_fault(record)
    first_note(record, "entry_write")["ended"] += 31
    expect_clue(record, record.when(first_note(record, "entry_write")["began"]))


def _answer_a_frame(size: str, *answers: bool) -> Lie:
    """The first frame of this size gets these answers, each ICMP or not."""

    def lie(record: Record) -> None:
        record.notes["fault"] = []
        step = next(step for step in record.notes["ledger"] if step["packets"])
        packet = next(packet for packet in step["packets"] if packet["size"] == size)
        step["tenant_mtu_bytes"] += 1  # So that the breach is a new one, whatever became of the real frame.
        expect_clue(record, f"a {size} frame of {record.when(packet['at'])}")
        others = [each for each in record.notes["ledger_arrival"] if each["serial"] != packet["serial"]]
        record.notes["ledger_arrival"] = others + [packet | {"is_icmp": is_icmp} for is_icmp in answers]

    return lie


def _miss_a_controllers_write(record: Record) -> None:
    record.received["count"][arrivals_of(record, CONTROLLED)[-1]] = 1


def _race(what: str, found: int) -> Lie:
    return lambda r: r.notes["race"].append(
        {"what": what, "began": r.setup["at"], "statuses": [], "found": found}
    )


def _hold_a_write(record: Record) -> None:
    write = first_note(record, "entry_write", name=WRITTEN)
    write["ended"] = write["began"] + 6
    record.notes["write"] = [each for each in record.notes["write"] if "restored" not in each]
    expect_clue(record, record.when(write["began"]))


def _hold_a_write_behind_an_undo(record: Record) -> None:
    _hold_a_write(record)
    write = first_note(record, "entry_write", name=WRITTEN)
    write["ended"] = write["began"] + 31
    span = {"began": write["began"], "ended": write["ended"]}
    record.notes["write"].append({"name": WRITTEN, "action": "edit", "status": 503, "restored": 1, **span})
    record.notes["fault"] = []


LIES: dict[str, list[Lie]] = {
    "writes_are_whole": [_show_write(0)],
    "writes_are_live": [_show_write(1), _show_write(10**9), _miss_a_controllers_write],
    "writes_last": [
        lambda r: first_note(r, "entries").update(revision=0),
        lambda r: first_note(r, "entry_write", name=WRITTEN)["answer"].update(revision=2),
        lambda r: first_note(r, "entries", name=CONTROLLED).update(are_the_last_written=False),
    ],
    "writes_end": [
        _hold_a_write_under_a_lasting_fault,
        amid_a_fault(_hold_a_write, "switch", "kill"),
        amid_a_fault(_hold_a_write, "controller", "pause"),
        _hold_a_write_behind_an_undo,
    ],
    "entries_follow_their_rules": [
        _lose_a_write,
        _spoil_the_ledger("undo"),
        _spoil_the_ledger("plan"),
        lambda r: first_note(r, "ledger", action="look").update(is_as_submitted=False),
        lambda r: first_note(r, "ledger", action="edit")["answer"].update(discarded_rows=777),
        lambda r: first_note(r, "ledger", action="repeat").update(status=422),
    ],
    "packets_meet_the_entries": [_show_a_row_from_before_a_write, _let_a_later_row_win],
    "full_frames_pass": [
        _answer_a_frame("full", True),
        _answer_a_frame("full"),
        amid_a_fault(_answer_a_frame("full"), "switch", "kill"),
        _answer_a_frame("grown"),
        _answer_a_frame("oversize", False),
    ],
    "bytes_never_rise_unasked": [
        lambda r: last_pulse_row(r).update(metadata_bytes=last_pulse_row(r)["metadata_bytes"] + 1)
    ],
    "deletions_last": [_race("deletion", 200), _race("repeat", 404)],
}
