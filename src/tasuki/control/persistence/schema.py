"""The version of what is stored, and the migrations that bring an older store up to it.

A new field with a default needs no migration. A field that is renamed, moved or given a new meaning needs
one: add a function to `_MIGRATIONS`, and raise `software.SCHEMA`. Migrations see plain dictionaries and never
the present classes, so that they go on working when the classes change again.

What needs blobs is a step in `opening.py`. A leader migrates in its first commit, so a crash leaves the store
wholly old or wholly new.
"""

import zlib
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any

import msgspec

from tasuki.control.persistence.steps_to_6 import STEPS_TO_6, Tables
from tasuki.control.persistence.steps_to_7 import STEPS_TO_7
from tasuki.control.persistence.steps_to_8 import STEPS_TO_8
from tasuki.software import THIS_SOFTWARE

VERSION_KEY = "schema"


def _adopt_unversioned(tables: Tables) -> None:
    """Leave the records as they are: version 1 only added the version itself."""


def _use_the_fields_words(tables: Tables) -> None:
    """Rename a node's `duty` and a wait's `way`, and date each hold-down from its start, not its end."""
    for node in tables["nodes"].values():
        node["admin_state"] = node.pop("duty")
    for generation in tables["generations"].values():
        for wait in generation.get("waits", ()):
            wait["group"] = wait.pop("way")
    tables["hold_downs"] = {link: until_s - 5.0 for link, until_s in tables.pop("shunned", {}).items()}


def _add_the_fabric(tables: Tables) -> None:
    """Leave the records as they are. Earlier versions do not know the tables of topologies and machines."""


def _remember_what_served(tables: Tables) -> None:
    """Give back the release that served, which a stop or a restore had cleared or moved to `interim`."""
    for deployment in tables["deployments"].values():
        if deployment.get("serving") or not (deployment["target"] and deployment.get("live_version")):
            continue
        if deployment.get("interim"):
            deployment.update(serving=deployment["interim"], interim=None, is_starting=True)
        elif deployment["live_version"] == deployment["version"]:
            deployment.update(serving=deployment["target"], is_starting=True)


def _date_the_builds(tables: Tables) -> None:
    """Mark every build as the work of an earlier compiler, so that it is split again."""
    for release in tables["releases"].values():
        release["build"].setdefault("compiler", 0)


def _page_saved_cells(tables: Tables) -> None:
    """Turn each saved register, which was a map of cells, into compressed pages of marks and whole words."""
    widths_bits = {}
    for release in tables["releases"].values():
        for segment in release["build"]["chain"]["segments"]:
            widths_bits.update({each["id"]: each["width_bits"] for each in segment.get("registers", ())})
    saved, tables["saved_cells"] = tables["saved_cells"], {}
    for register in saved.keys() & widths_bits.keys():
        tables["saved_cells"][register] = pages_of(saved[register], widths_bits[register])


def pages_of(cells: Mapping[int, bytes], width_bits: int) -> list[tuple[int, int, bytes]]:
    """Return the start, the count and the content of each page of a register that schema 3 has saved."""
    stride, pages = 8 * max(1, -(-width_bits // 64)), []
    by_page: dict[int, list[int]] = defaultdict(list)
    for index in sorted(cells):
        by_page[index * stride >> 19].append(index)
    for indexes in by_page.values():
        start, count = indexes[0], indexes[-1] + 1 - indexes[0]
        marks, values = bytearray(count), bytearray(count * stride)
        for index in indexes:
            value, at = cells[index], (index - start) * stride
            marks[index - start], values[at : at + len(value)] = 2, value
        pages.append((start, count, zlib.compress(marks + values)))
    return pages


def _set_idle_counts_apart(tables: Tables) -> None:
    """Give the counters of each tally a record of their own."""
    for node, tally in tables["tallies"].items():
        if counts := tally.pop("counters", None):
            tables["idle_counts"][node] = counts


def _give_deployments_run_states(tables: Tables) -> None:
    """Turn the flags of a stop or a restore into each deployment's run state, and one record of the stop.

    A stopped deployment begins as `closing`. The leader finds out from the nodes how far its stop had come.
    """
    if [node for node in tables["nodes"].values() if node.pop("stopped", False)]:
        boots = {name: node["boot"] for name, node in tables["nodes"].items()}
        tables["stops"]["cluster"] = {"asked_s": 0.0, "boots": boots}
    for tally in tables["tallies"].values():
        tally.pop("unclosed", None)
        tally.pop("unfinished", None)
    committed = [each for each in tables["generations"].values() if each["stage"] != "pending"]
    current = {each["deployment"]: each for each in sorted(committed, key=lambda each: each["number"])}
    for name, deployment in tables["deployments"].items():
        is_starting, load = deployment.pop("is_starting", False), deployment.pop("load_at_stop", {})
        has_routes = name in current and current[name]["release"] is not None
        if name in current and not has_routes:
            current[name]["routing"]["load"] = load
        if deployment.pop(
            "has_unclosed_routes", False
        ):  # A restore was still waiting for some rack's counts.
            tables["totals"].setdefault(name, {})["count_gaps"] = 1
        if tables["stops"]:
            deployment["run_state"] = "closing"
        elif is_starting:
            deployment["run_state"] = "opening" if has_routes else "starting"


def _rename_what_receipts_discarded(tables: Tables) -> None:
    """Have a repeat get the count that it got before. `old_entries.py` converts the versions and the logs."""
    for receipt in tables["receipts"].values():
        receipt["discarded_rows"] = receipt.pop("discarded_writes", 0)


def _date_last_reports(tables: Tables) -> None:
    """Take each rack's and copier's last report to be as late as all the others.

    In version 3 an idle node did not report again. So its last report seemed older than the deliveries of its
    last packets, and after a crash all of those would be feared lost.
    """
    copiers = {
        str(each["number"]): each["routing"].get("copiers", ()) for each in tables["generations"].values()
    }
    for source, own in tables["tallies"].items():
        for number in own.get("elsewhere", {}):
            exits = received = 0
            for node, tally in tables["tallies"].items():
                admitted = tally.get("admitted", {}).get(number, {}) if node != source else {}
                received += admitted.get(source, 0)
                if node != source and node in copiers.get(str(number), ()):
                    exits += tally.get("copier_exits", {}).get(number, 0)
                elif node != source:
                    exits += admitted.get(node, 0) - tally.get("balances", {}).get(number, 0)
            own["elsewhere"][number] = {"exits": exits, "received": received}


def _mark_running_copies_as_counting(tables: Tables) -> None:
    """Version 3 stored no counts of a copy that routes could run.

    Unless a stop ended the routes, the counts are lost.

    Whether a segment has counters is not in the tables, so any segment may have.
    """
    for generation in tables["generations"].values():
        if generation["stage"] != "committed" or generation["release"] is None:
            continue
        segments = tables["releases"][str(generation["release"])]["build"]["chain"]["segments"]
        for segment, hosts in zip(segments, generation["hosts"], strict=True):
            for switch in hosts:
                tally = tables["tallies"].setdefault(switch, {})
                tally["counting"] = sorted({*tally.get("counting", ()), segment["id"]})


_STEPS_TO_4: list[Callable[[Tables], None]] = [
    _page_saved_cells,
    _date_the_builds,
    _remember_what_served,
    _set_idle_counts_apart,
    _date_last_reports,
    _mark_running_copies_as_counting,
]
"""Version 4 gathers several unrelated changes. Each is a function of its own, and they run in this order."""


def _drop_ranks(tables: Tables) -> None:
    """Take the ranks out of the routes. A `Run` that had one is for resumed packets."""
    for generation in tables["generations"].values():
        entries = [entry for of_node in generation["routing"]["entries"].values() for entry in of_node]
        waits = [*generation.get("waits", ()), *generation.get("silent_waits", ())]
        for entry in entries:
            del entry[4:]  # The port that it leads to.
        for wait in waits:
            wait.pop("holds_ports", None)
            del wait["goal"][5:]
        for action in (*(entry[0] for entry in entries), *(wait["goal"] for wait in waits)):
            if action[0] == "Run":
                action[5:] = map(bool, action[5:])
            elif action[0] == "Deliver":
                del action[2:]


def _give_streams_a_purpose(tables: Tables) -> None:
    """Say in one field what each end of a stream is for. No node holds these routes after an upgrade."""
    writes, witness, hand_over = range(3)
    for generation in tables["generations"].values():
        for action, *_ in (
            entry for of_node in generation["routing"]["entries"].values() for entry in of_node
        ):
            if action[0] == "Export" and action[3:] and action[3]:
                action[1:] = action[3], witness
            elif action[0] in ("Export", "Import"):
                action[2:] = [hand_over if any(action[2:3]) else writes]


def _registers_in(build: dict[str, Any]) -> list[dict[str, Any]]:
    used = (each for segment in build["chain"]["segments"] for each in segment.get("registers", ()))
    return [*used, *build.get("unused_registers", ())]


def _describe_saved_cells(tables: Tables) -> None:
    """Have each saved page say its register's shape, and each register its presets' digest.

    An id that ended in `+` and a digest named a register with presets. `old_cells.py` gives its pages the
    presets.
    """
    registers = {}
    for release in tables["releases"].values():
        build = release["build"]
        build.pop("zeroed_registers", None)
        for register in _registers_in(build):
            digest = register["id"].rpartition(".")[2].partition("+")[2]
            register["presets"] = "" if digest == "0" else digest
            registers[register["id"]] = register
    saved, tables["saved_cells"] = tables["saved_cells"], {}
    for register_id in saved.keys() & registers.keys():
        register, pages = registers[register_id], saved[register_id]
        # A meter that had shrunk kept the cells beyond its size.
        size = max([register["size"], *(start + count for start, count, *_ in pages)])
        shape = [register["width_bits"], size, False]
        tables["saved_cells"][register_id] = [[*[*page, None][:4], shape] for page in pages]


def _keep_cells_for_waiting_versions(tables: Tables) -> None:
    """Have a version that has no routes yet inherit the registers that it changes. It gave them new ids."""
    routed = {generation["release"] for generation in tables["generations"].values()}
    for deployment in tables["deployments"].values():
        serving, target = (tables["releases"].get(str(deployment.get(key))) for key in ("serving", "target"))
        if not (serving and target) or deployment["target"] in routed:
            continue
        if serving["build"].get("counter_epoch", 0) != target["build"].get("counter_epoch", 0):
            continue  # It was asked to clear them.
        ids = {each["name"]: each["id"] for each in _registers_in(serving["build"])}
        for register in _registers_in(target["build"]):
            if not register["name"].startswith("tasuki."):
                register["id"] = ids.get(register["name"], register["id"])


_STEPS_TO_5: list[Callable[[Tables], None]] = [
    _drop_ranks,
    _give_streams_a_purpose,
    _describe_saved_cells,
    _keep_cells_for_waiting_versions,
    _give_deployments_run_states,
    _rename_what_receipts_discarded,
]

_MIGRATIONS: tuple[list[Callable[[Tables], None]], ...] = (
    [_adopt_unversioned],
    [_use_the_fields_words],
    [_add_the_fabric],
    _STEPS_TO_4,
    _STEPS_TO_5,
    STEPS_TO_6,
    STEPS_TO_7,
    STEPS_TO_8,
)
"""The steps at index n change tables of version n, in place, into tables of version n + 1."""

VERSION = THIS_SOFTWARE.store_schema


def version_of(stored: Mapping[str, bytes]) -> int:
    return int(stored.get(VERSION_KEY, 0))


def migration(stored: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """Return the changes that bring a ledger up to `VERSION`: none if it is there already."""
    version = version_of(stored)
    THIS_SOFTWARE.require_fit({}, store_schema=version)
    if version == VERSION:
        return {}
    tables = _decode(stored)
    for steps in _MIGRATIONS[version:]:
        for step in steps:
            step(tables)
    removals = dict.fromkeys(key for key in stored if "/" in key)
    return {**removals, **_encode(tables), VERSION_KEY: b"%d" % VERSION}


def migrated(stored: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return a ledger as it would be after its migration."""
    return applied(stored, migration(stored))


def applied(stored: Mapping[str, bytes], changes: Mapping[str, bytes | None]) -> dict[str, bytes]:
    merged = {**stored, **changes}
    return {key: value for key, value in merged.items() if value is not None}


def _decode(stored: Mapping[str, bytes]) -> Tables:
    tables: Tables = defaultdict(dict)
    for name, value in stored.items():
        table, is_record, key = name.partition("/")
        if is_record:
            tables[table][key] = msgspec.msgpack.decode(value)
    return tables


def _encode(tables: Tables) -> dict[str, bytes]:
    encoded = {}
    for table, records in tables.items():
        for key, record in records.items():
            encoded[f"{table}/{key}"] = msgspec.msgpack.encode(record)
    return encoded
