"""What clients sent and got back, and what was done to the cluster meanwhile.

A record is a folder, and is all that the verdicts read. Times are Unix seconds on the clients' machine.
"""

import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

Note = dict[str, Any]

# A packet's serial is its row in sent.bin.
SENT = np.dtype([("at", "<f8"), ("stream", "<u2"), ("flow", "<u2")])
RECEIVED = np.dtype([("at", "<f8"), ("serial", "<u8"), ("outcome", "<u8"), ("count", "<u4")])


class Recorder:
    """Appends notes to a record, from any thread or process. A line is one write, so none is torn."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._file = (folder / "notes.jsonl").open("ab", buffering=0)

    def note(self, kind: str, **fields: Any) -> None:
        self._file.write(json.dumps({"kind": kind, **fields}, separators=(",", ":")).encode() + b"\n")


@dataclass(frozen=True)
class Record:
    notes: defaultdict[str, list[Note]]
    sent: np.ndarray
    received: np.ndarray

    @property
    def setup(self) -> Note:
        return self.notes["setup"][0]

    def when(self, at: float) -> str:
        return f"{at - self.setup['at']:.2f} s"


def read_notes(folder: Path) -> defaultdict[str, list[Note]]:
    """Reads every *.jsonl, so that faults injected from elsewhere can be added in a file of their own."""
    notes = defaultdict(list)
    for file in sorted(folder.glob("*.jsonl")):
        with file.open() as lines:
            for note in map(json.loads, lines):
                notes[note["kind"]].append(note)
    return notes


def read_record(folder: Path) -> Record:
    sent, received = np.fromfile(folder / "sent.bin", SENT), np.fromfile(folder / "received.bin", RECEIVED)
    return Record(read_notes(folder), sent, received)
