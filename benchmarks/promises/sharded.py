"""The deployment that `--large` adds: a table about as large as a switch, filled from a file of megabytes.

Its edits start, change and end the table's sharding, and change some of the file's rows. Half of its flows
meet those rows. The other half meet rows that every write replaces, along with the steps before the table. So
a packet that met one revision in the steps and another in its shard matches no version.
"""

from dataclasses import dataclass, field
from pathlib import Path

from benchmarks.writes import probe

from .clients import Writer
from .probes import FIRST_VNI, FLOWS, STEPS_AT, depth_of, document_of
from .record import Note
from .workload import MARK_BYTES, QUIET_RACK, Stream, Version

SHARDED = "check-sharded"
RESERVE_PERCENT = 50
WRITE_EVERY_S = 0.3

_SIZES_IN_SWITCHES = (1.25, 1, 2.25)
_WRITTEN_KEYS, _EDITED_KEYS = range(FLOWS // 2), range(FLOWS // 2, FLOWS)
_ROWS_IN_A_TCAM_BLOCK = 256  # The key is two blocks wide.


def stream(fabric: Note) -> Stream:
    depth, versions = depth_of(fabric), []
    racks = [rack["name"] for rack in fabric["endpoints"] if rack["name"] != QUIET_RACK]
    document = document_of(SHARDED, [racks[0], racks[-2]], FIRST_VNI + 110, [{"from": 1, "to": 2}])
    for number, switches in enumerate(_SIZES_IN_SWITCHES, 1):
        values = {key: key + 1000 * number * (key in _EDITED_KEYS) for key in _file_keys(fabric)}
        rows = [_row({"key": key}, value) for key, value in values.items()]
        entries = {"table_entries": written_rows(depth, 1) + rows}
        program = _program(depth, int(switches * _rows_in_a_switch(fabric)))
        packets = [
            {"port": 1, "in": _frame(key, 0), "out_port": 2, "out": _frame(key, values.get(key, key + 1))}
            for key in range(FLOWS)
        ]
        body, vectors = {"program": program, "entries": entries}, {"packets": packets, "counter_at": STEPS_AT}
        versions.append(Version(Path(f"{SHARDED}-{number}"), document | body, vectors, True))
    return Stream(SHARDED, tuple(versions), is_written=True)


def written_rows(depth: int, value: int) -> list[Note]:
    """Return the rows that make the steps give `value`, and the large table's rows that match only then."""
    large = [_row({"key": key, f"value{depth}": [value, 24]}, key + 1) for key in _WRITTEN_KEYS]
    return probe.steps(depth, value) + large


def unwritten_rows(fabric: Note) -> int:
    return len(_file_keys(fabric))


@dataclass
class ShardedWriter(Writer):
    fabric: Note = field(kw_only=True)

    def edit(self, version: Version | None = None) -> None:
        """Each edit is followed by refusals, so that even a short run has some."""
        super().edit(version)
        self.overreach()

    def overreach(self) -> None:
        """Submit the next version with a flaw that is found late, when switches may be loading its draft."""
        version = self._upcoming()
        body = version.body(self.deliver_to)
        rows, frame = body["entries"]["table_entries"], version.vectors["packets"][0]["in"]
        flaws = {
            "": {"entries": {"table_entries": [*rows, rows[-1]]}},
            "test_failed": {"tests": [{"port": 1, "in": frame, "drop": True}]},
            "reserve": {"program": _program(depth_of(self.fabric), _size_within_the_reserve(self.fabric))},
        }
        for code, flaw in flaws.items():
            self._note("misfit" if code else "invalid", self._put(body | flaw, ""), version, "", code=code)


def _program(depth: int, size: int) -> Note:
    """With a prefix as its second key, the large table lies in TCAM, and its shards can be steered."""
    program = probe.program(depth, size)
    tables = {table["name"]: table for table in program["pipelines"][0]["tables"]}
    tables[probe.LARGE]["match_type"] = tables[probe.LARGE]["key"][1]["match_type"] = "lpm"
    return program


def _row(match: Note, to: int) -> Note:
    return {"table": probe.LARGE, "match": match, "action_name": "set", "action_params": {"to": to}}


def _frame(key: int, found: int) -> str:
    return (bytes([key]) * 14 + key.to_bytes(4) + found.to_bytes(4) + bytes(28 + MARK_BYTES)).hex()


def _file_keys(fabric: Note) -> range:
    """The smallest version's table keeps a little room, for the rows that writes and edits replace."""
    return range(_EDITED_KEYS.start, _rows_in_a_switch(fabric) - 4 * FLOWS)


def _tcam_rows(model: Note) -> int:
    return model["stages"] * model["tcam_blocks_per_stage"] * _ROWS_IN_A_TCAM_BLOCK


def _rows_in_a_switch(fabric: Note) -> int:
    return max(map(_tcam_rows, fabric["models"].values()))


def _size_within_the_reserve(fabric: Note) -> int:
    """Two copies of such a table fit the fabric, but not what is left for tenants."""
    rows = sum(_tcam_rows(fabric["models"][switch["model"]]) for switch in fabric["switches"])
    return rows * (100 - RESERVE_PERCENT + 5) // 100 // 2
