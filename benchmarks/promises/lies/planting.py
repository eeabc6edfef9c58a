"""The ways of doctoring a record that lies about several subjects share."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from .. import errands
from ..ledger import LEDGER
from ..probes import WRITTEN
from ..record import Note, Record
from ..verdicts.evidence import Evidence

Lie = Callable[[Record], Record | None]


class NothingToDoctorError(LookupError):
    """The record lacks the note that a lie would change."""


def first_note(record: Record, kind: str, **fields: object) -> Note:
    for note in record.notes[kind]:
        if fields.items() <= note.items():
            return note
    raise NothingToDoctorError(f"the record has no such {kind}")


def expect_clue(record: Record, text: str) -> None:
    """Says what the breach must mention. A lie that takes faults away makes other breaches too."""
    record.notes["clue"].append({"text": text})


def last_pulse_row(record: Record) -> Note:
    return record.notes["statuses"][-1]["rows"]["probe.pulse"]


def pulse_arrivals(record: Record) -> np.ndarray:
    """Rows of `received`, for the busiest flow of the deployment that has a register and is never deleted."""
    packets = record.sent[record.received["serial"]]
    own = packets["stream"] == len(record.setup["streams"]) - 2
    return np.flatnonzero(own & (packets["flow"] == np.bincount(packets["flow"][own]).argmax()))


def fail_before_last_pulse(record: Record, role: str, names: list[str], before_s: float) -> None:
    """Replaces all faults and restarts by one fault, just before the last of `pulse_arrivals`."""
    at = record.sent["at"][record.received["serial"][pulse_arrivals(record)[-1]]] - before_s
    fault = {"role": role, "how": "kill", "names": names, "at": at, "struck": at, "until": at + 9}
    record.notes["fault"] = [fault] if names else []
    record.notes["rack_restart"] = []


def lose_a_packet(role: str, count: int, before_s: float = 2) -> Lie:
    def lie(record: Record) -> Record:
        fail_before_last_pulse(
            record, role, [s["name"] for s in record.setup["fabric"]["switches"][:count]], before_s
        )
        # The routes are said to run only on the failed switches, so that each lie is found by its own rule.
        hosts = [fault["names"] for fault in record.notes["fault"]]
        record.notes["copies"] = []
        record.notes["routed"] = [{"name": "probe.pulse", "hosts": hosts, "ended": 0}]
        # The real losses have lost their faults, and would be found in place of this one. So they arrive.
        missing = np.setdiff1d(np.arange(len(record.sent), dtype="u8"), record.received["serial"])
        arrivals = np.zeros(len(missing), record.received.dtype)
        arrivals["serial"], arrivals["at"] = missing, record.sent["at"][missing]
        return replace(
            record, received=np.append(arrivals, np.delete(record.received, pulse_arrivals(record)[-1]))
        )

    return lie


def arrivals_before_a_deletion(record: Record) -> np.ndarray:
    """Rows of `received`, in the longest life of a deployment that was deleted later."""
    seen = Evidence(record)
    lives = [seen.sent_between(life.stream, life.live, life.end) for life in seen.lives if life.was_deleted]
    rows = np.flatnonzero(np.isin(record.received["serial"], max(lives, key=len, default=[])))
    if not len(rows):
        raise NothingToDoctorError("no deployment carried packets and was then deleted")
    return rows


def stall_a_rollout(record: Record) -> None:
    record.notes["fault"] = []
    for reading in record.notes["statuses"][:-1]:
        reading["rows"].get("probe.pulse", {})["live_version"] = 1


def arrivals_of(record: Record, name: str) -> np.ndarray:
    """Rows of `received`."""
    index = [stream["name"] for stream in record.setup["streams"]].index(name)
    return np.flatnonzero(record.sent["stream"][record.received["serial"]] == index)


def stall_under_a_lasting_fault(record: Record) -> None:
    stall_a_rollout(record)
    record.notes["fault"] = [
        {"role": "switch", "how": "kill", "names": ["a switch"], "at": 0, "until": np.inf}
    ]


def switch_names(record: Record) -> list[str]:
    return [switch["name"] for switch in record.setup["fabric"]["switches"]]


def place_on_last_switches(record: Record, name: str, **fields: object) -> None:
    """All along, the deployment ran on the last two switches alone, unless `fields` say more."""
    hosts = switch_names(record)[-2:]
    record.notes["copies"] = []
    routed = {"name": name, "hosts": [hosts], "stateful": [0], "nodes": hosts, "asked": 0, "ended": 0}
    record.notes["routed"] = [routed | fields]


def beside_a_bystander(lie: Lie, name: str = "probe.pulse") -> Lie:
    """The switch that the other lie has fail is on none of the deployment's routes."""

    def stricter(record: Record) -> None:
        lie(record)
        place_on_last_switches(record, name)

    return stricter


def amid_a_fault(lie: Lie, role: str, how: str, switch: int = 0) -> Lie:
    """One fault lasts for the whole run. The check's own deployments have the last two switches."""

    def stricter(record: Record) -> None:
        lie(record)
        span = {"at": record.setup["at"], "struck": record.setup["at"], "until": record.sent["at"][-1] + 999}
        record.notes["fault"] = [{"role": role, "how": how, "names": [switch_names(record)[switch]], **span}]
        place_on_last_switches(record, errands.METERED)
        record.notes["routed"] += [
            record.notes["routed"][0] | {"name": n} for n in (errands.STEERED, WRITTEN, LEDGER)
        ]

    return stricter
