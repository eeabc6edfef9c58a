"""Runs packets through p4lang's simple_switch, the outside judge of what a BMv2 program means."""

import json
import os
import shutil
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import count
from pathlib import Path

import pytest

from tasuki.p4 import (
    FAN_OUT_TABLES,
    ControlFlow,
    Entries,
    Interpreter,
    MulticastGroup,
    Program,
    Table,
    dump_program,
    entity_in,
    load_program,
)

Packets = Sequence[tuple[int, bytes]]

BINARY = os.environ.get("SIMPLE_SWITCH") or shutil.which("simple_switch")
MOST_PACKETS = 64  # its egress queues hold no more, and it reads its input all at once

# Its control server listens on a fixed port of every address, so each run gets a network of its own.
_ISOLATED = ["unshare", "--map-root-user", "--net"]
_FILE_HEADER = struct.pack("=IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 1 << 16, 1)
_RECORD = struct.Struct("=IIII")
_POLL_S, _QUIET_POLLS, _TIMEOUT_S = 0.03, 8, 120
_CONTROLLER_S = 8


def _can_run() -> bool:
    if not BINARY or not shutil.which(_ISOLATED[0]):
        return False
    return subprocess.run([*_ISOLATED, "true"], capture_output=True, check=False).returncode == 0


needs_simple_switch = pytest.mark.skipif(
    not _can_run(), reason="needs simple_switch (on PATH or as $SIMPLE_SWITCH) and user namespaces"
)


class SwitchExitedError(Exception):
    """simple_switch rejected the program, or aborted on a packet."""


def run_program(
    program: Program, entries: Entries, packets: Packets, ports: Iterable[int], *, clear_headers: bool = True
) -> Packets:
    """What leaves a fresh switch that has `ports`: by port, and within a port in order."""
    document = dump_program(with_const_entries(program, entries))
    return run_document(document, packets, ports, clear_headers=clear_headers)


def run_source(source: bytes, entries: Entries, packets: Packets, ports: Iterable[int]) -> Packets:
    """Runs a program as p4c wrote it. Groups and sessions are set by simple_switch's own controller."""
    program = load_program(source)
    own = entries.restrict(program.tables().keys() - FAN_OUT_TABLES)
    document = _with_entries_of(source, dump_program(with_const_entries(program, own)), own)
    return run_document(document, packets, ports, commands=_replication_commands(entries))


def _replication_commands(entries: Entries) -> list[str]:
    """Each session gets a group of its own, as under P4Runtime. simple_switch cannot truncate a clone."""
    entities = {entity_in(name, row): None for name in FAN_OUT_TABLES for row in entries.of(name).rows}
    taken = {each.multicast_group_id for each in entities if isinstance(each, MulticastGroup)}
    # The free groups are far from the numbers that drawn packets ask for, which may name a group that is not
    # there.
    free_groups, nodes, commands = (n for n in count(40_000) if n not in taken), count(), []
    for entity in entities:
        group = entity.multicast_group_id if isinstance(entity, MulticastGroup) else next(free_groups)
        commands.append(f"mc_mgrp_create {group}")
        for replica in entity.replicas:
            commands.append(f"mc_node_create {replica.instance} {replica.egress_port}")
            commands.append(f"mc_node_associate {group} {next(nodes)}")
        if not isinstance(entity, MulticastGroup):
            commands.append(f"mirroring_add_mc {entity.clone_session_id} {group}")
    return commands


def _with_entries_of(source: bytes, written: bytes, entries: Entries) -> bytes:
    """The source as p4c wrote it, with the entries that are built into our copy of it."""
    document = json.loads(source)
    ours = {t["name"]: t for pipeline in json.loads(written)["pipelines"] for t in pipeline["tables"]}
    ids = {action["name"]: action["id"] for action in document["actions"]}
    for table in (t for pipeline in document["pipelines"] for t in pipeline["tables"]):
        table.setdefault("support_timeout", False)  # simple_switch's controller needs this key.
    for table in (
        t for pipeline in document["pipelines"] for t in pipeline["tables"] if t["name"] in entries.tables
    ):
        filled, held = ours[table["name"]], entries.of(table["name"])
        own_ids = table.get("action_ids") or [ids[name] for name in table["actions"]]
        renumbered = dict(zip(filled["action_ids"], own_ids, strict=True))
        table["type"] = "simple"
        table.pop("action_profile", None)
        if held.rows:
            table["entries"], table["key"] = filled["entries"], filled["key"]
            for meter in document.get("meter_arrays", []):
                if meter["name"] == table.get("direct_meters"):
                    meter["size"] = len(held.rows)
        calls = [row["action_entry"] for row in filled["entries"]] if held.rows else []
        if held.default:
            table["default_entry"] = filled["default_entry"]
            calls.append(table["default_entry"])
        for call in calls:
            call["action_id"] = renumbered[call["action_id"]]
    return json.dumps(document).encode()


def interpret(program: Program, entries: Entries, packets: Packets, *, max_passes: int = 1) -> Packets:
    """What `run_program` should return, if it is given every port."""
    interpreter = Interpreter(program, entries)
    outcomes = [
        each for port, frame in packets for each in interpreter.process_passes(port, frame, max_passes)
    ]
    return sorted(((o.port, o.frame) for o in outcomes if o.port is not None), key=lambda sent: sent[0])


def with_const_entries(program: Program, entries: Entries) -> Program:
    """Builds the entries in, which spares a controller. It cannot express a group of several actions."""

    def fill(table: Table) -> Table:
        held = entries.of(table.name)
        if any(len(row.calls) > 1 for row in held.rows):
            raise ValueError(f"{table.name} has a group of several actions")
        rows = table.const_entries or held.rows
        return replace(table, default=held.default or table.default, const_entries=rows, selector=None)

    def filled(pipeline: ControlFlow) -> ControlFlow:
        nodes = {
            name: fill(node) if isinstance(node, Table) else node for name, node in pipeline.nodes.items()
        }
        return ControlFlow(pipeline.start, nodes)

    return replace(program, ingress=filled(program.ingress), egress=filled(program.egress))


def run_document(
    document: bytes,
    packets: Packets,
    ports: Iterable[int],
    *,
    clear_headers: bool = True,
    commands: Sequence[str] = (),
) -> Packets:
    """`commands` are for simple_switch_CLI, which gives them before the first packet."""
    if len(packets) > MOST_PACKETS:
        raise ValueError(f"one run takes at most {MOST_PACKETS} packets")
    inputs = dict.fromkeys(sorted({*ports, *(port for port, _ in packets)}), _FILE_HEADER)
    for number, (port, frame) in enumerate(packets):
        inputs[port] += _RECORD.pack(1, number, len(frame), len(frame)) + frame
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        written = (
            json.dumps(_with_cleared_headers(json.loads(document))).encode() if clear_headers else document
        )
        (folder / "program.json").write_bytes(written)
        for port, capture in inputs.items():
            (folder / f"{port}_in.pcap").write_bytes(capture)
        run_until_quiet(folder, [f"--interface={port}@{port}" for port in inputs], commands)
        return [(port, frame) for port in inputs for frame in _frames(folder / f"{port}_out.pcap")]


def _with_cleared_headers(document: dict) -> dict:
    """simple_switch leaves an earlier packet's values in invalid headers, where Tasuki reads 0."""
    steps = [
        {
            "op": "primitive",
            "parameters": [{"op": name, "parameters": [{"type": "header", "value": h["name"]}]}],
        }
        for h in document["headers"]
        if not h["metadata"]
        for name in ("add_header", "remove_header")
    ]
    parser = document["parsers"][0]
    onward = {"type": "default", "next_state": parser["init_state"]}
    unused_id = max(state["id"] for state in parser["parse_states"]) + 1
    parser["parse_states"].append(
        {"name": "$clear", "id": unused_id, "parser_ops": steps, "transitions": [onward]}
    )
    parser["init_state"] = "$clear"
    return document


def run_until_quiet(folder: Path, interfaces: list[str], commands: Sequence[str] = ()) -> None:
    """Runs simple_switch, which does not exit by itself, until its workers are up and all stay asleep."""
    if commands and not _cli().exists():
        pytest.skip("needs simple_switch_CLI beside simple_switch")
    wait_s = _CONTROLLER_S if commands else 0
    device = threading.get_native_id()  # With nanomsg, two switches of one id share a socket in /tmp.
    command = [
        *_ISOLATED,
        BINARY,
        f"--use-files={wait_s}",
        f"--device-id={device}",
        *interfaces,
        "program.json",
    ]
    log = folder / "log"
    with (
        log.open("wb") as output,
        subprocess.Popen(command, cwd=folder, stdout=output, stderr=output) as switch,
    ):
        try:
            if commands:
                _control(switch.pid, commands, time.monotonic() + wait_s)
            quiet, deadline = 0, time.monotonic() + _TIMEOUT_S
            while quiet < _QUIET_POLLS:
                time.sleep(_POLL_S)
                if switch.poll() is not None or time.monotonic() > deadline:
                    raise SwitchExitedError(log.read_text(errors="replace")[-600:])
                quiet = quiet + 1 if _is_asleep(switch.pid) else 0
        finally:
            switch.kill()
            Path(f"/tmp/bmv2-{device}-notifications.ipc").unlink(missing_ok=True)


def _cli() -> Path:
    return Path(BINARY).with_name("simple_switch_CLI")


def _control(pid: int, commands: Sequence[str], deadline_s: float) -> None:
    """Gives commands inside the switch's network, and then waits until it has begun to read its input."""
    inside = ["nsenter", f"--target={pid}", "--user", "--net", "--preserve-credentials"]
    script = f"ip link set lo up && exec /usr/bin/python3 {_cli()}"
    while True:
        time.sleep(_POLL_S)
        given = subprocess.run(
            [*inside, "sh", "-c", script],
            input="\n".join(commands),
            text=True,
            capture_output=True,
            check=False,
        )
        if time.monotonic() > deadline_s:
            raise SwitchExitedError(
                f"Its controller was too late: {given.stdout[-300:]}{given.stderr[-300:]}"
            )
        if "RuntimeCmd" in given.stdout:
            break
    time.sleep(deadline_s + 1 - time.monotonic())


def _is_asleep(pid: int) -> bool:
    try:
        threads = [status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status")]
    except OSError:
        return False
    return len(threads) > 6 and all("State:\tS" in status for status in threads)


def _frames(capture: Path) -> list[bytes]:
    rest, frames = capture.read_bytes()[len(_FILE_HEADER) :], []
    while rest:
        end = _RECORD.size + _RECORD.unpack_from(rest)[2]
        frames.append(rest[_RECORD.size : end])
        rest = rest[end:]
    return frames
