"""Holds a real cluster against a plain model of one switch, through random writes, edits and faults.

After each step both must give the same rows to a read, and do the same with packets. For a long run:

    python -m tests.p4runtime.one_switch --seed 7 --steps 5000
"""

import argparse
import copy
import itertools
import signal
import socket
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

from tasuki import api
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_keeping import instances, met, submit
from tests.p4runtime.test_replication import session
from tests.support.cluster import running_rig
from tests.support.p4runtime import DELETE, INSERT, MODIFY
from tests.support.programs import lab
from tests.support.programs.lab import CONST_ROUTES, EGRESS_CLONE, INGRESS_CLONE, OLD_RULE, Shape
from tests.support.waiting import PATIENCE_S, eventually

ROUTES, RULES, SESSIONS = "routes", "rules", "sessions"
KEYS = {ROUTES: [1, 2, 3], RULES: [(0, 0), (1, 1), (2, 2), (3, 3)], SESSIONS: [1]}
"""A rule's key is its value and its mask, and they overlap."""
CHOICES = {
    "has_const_routes": (False, False, True),
    "route_mask": (None, None, 0x0F),
    "rules_size": (0, 2, 4, 8),
    "has_old_rule": (False, True),
    "idle_tables": (0, 6),
    "clones": ((), (INGRESS_CLONE,), (EGRESS_CLONE,), (INGRESS_CLONE, EGRESS_CLONE)),
}

Table = dict[object, tuple[int, int]]
"""By key, each row's order and value."""


# The model


@dataclass
class Version:
    """`file` has the rows in its document, and `tables` those that it has now, but for const ones."""

    shape: Shape
    file: dict[str, Table]
    tables: dict[str, Table]

    def capacity(self, table: str) -> int:
        sizes = {ROUTES: 8 * (not self.shape.has_const_routes), SESSIONS: 1}
        return sizes.get(table, self.shape.rules_size)

    def has_the_rows_of(self, other: "Version", table: str) -> bool:
        has_other_keys = table == ROUTES and self.shape.route_mask != other.shape.route_mask
        return bool(self.capacity(table)) and not has_other_keys

    def can_hold(self, origin: "Version", table: str, rows: Table) -> bool:
        lacks_an_action = not self.shape.has_old_rule and OLD_RULE in (value for _, value in rows.values())
        fits = self.has_the_rows_of(origin, table) and len(rows) <= self.capacity(table)
        return not rows or (fits and not lacks_an_action)

    def keeping(self, latest: "Version") -> "Version | None":
        """Return this version with another's entries, if they fit."""
        tables = {}
        for name, rows in latest.tables.items():
            if not self.can_hold(latest, name, rows):
                return None
            tables[name] = dict(rows if latest.capacity(name) else self.file[name])
        if self.shape.clones and not latest.shape.clones:
            tables[SESSIONS] = self.file[SESSIONS] | latest.tables[SESSIONS]
        return replace(self, tables=tables)

    def route_for(self, key: int) -> int:
        if self.shape.has_const_routes:
            return CONST_ROUTES.get(key, 0)
        return self.tables[ROUTES].get(key, (0, 0))[1]

    def rules_for(self, key: int) -> set[int]:
        """Two rows of one order, as two files' can be, may win either way."""
        hits = [row for (value, mask), row in self.tables[RULES].items() if key & mask == value]
        return {value for order, value in hits if order == min(hits)[0]} or {0}


@dataclass
class Model:
    """`starts` has each version as it began. `writes` counts those made to the present entries.

    Entries that an undo brings back come with their count, which is in `writes_at_start`, by version.
    """

    latest: Version
    serving: Version
    starts: list[Version] = field(default_factory=list)
    writes: int = 0
    writes_at_start: dict[int, int] = field(default_factory=dict)
    is_paused: bool = False

    def acknowledge(self, version: Version, *, keeps: bool, restores: int = 0) -> None:
        self.latest, self.writes = version, self.writes if keeps else self.writes_at_start.get(restores, 0)
        self.starts.append(copy.deepcopy(version))
        self.writes_at_start[len(self.starts)] = self.writes
        if not self.is_paused:
            self.serving = version

    def after(self, verb: int, table: str, key: object, row: tuple[int, int]) -> list[Table] | None:
        """Return a table in the latest version and in the one that serves after an update, or None."""
        rows, older = dict(self.latest.tables[table]), dict(self.serving.tables[table])
        if (verb == INSERT) == (key in rows):
            return None
        if verb == DELETE:
            del rows[key]
            if self.serving.has_the_rows_of(self.latest, table):
                older.pop(key, None)
            return [rows, older]
        order = rows.get(key, row)[0]
        rows[key], older[key] = (order, row[1]), (older.get(key, (order,))[0], row[1])
        fits = self.latest.can_hold(self.latest, table, rows)
        return [rows, older] if fits and self.serving.can_hold(self.latest, table, older) else None


def row_of(table: str, key, value: int) -> dict:
    return lab.route(key, value) if table == ROUTES else lab.rule(key[0], value, mask=key[1])


# Both side by side


class Comparison:
    def __init__(self, switch: Switch, random: Random) -> None:
        self.switch, self.client, self.random = switch, switch.rig.client, random
        self.history: list[str] = []
        self._numbers = itertools.count(100)
        self._repeatable: tuple[dict, str, dict] | None = None
        first = self._draw_version(Shape())
        self.model = Model(first, first)
        switch.deploy(**self._keys_of(first))
        self.model.acknowledge(first, keeps=False)
        self._controller = switch.primary()

    def run(self, steps: int, *, with_faults: bool) -> None:
        weights = {self.write: 60, self.repeat: 3, self.edit: 16, self.undo: 6, self.pause_or_resume: 3}
        if with_faults:
            weights |= {self.drain: 0.7, self.change_the_leader: 0.5}
        try:
            for _ in range(steps):
                self.random.choices(list(weights), list(weights.values()))[0]()
                self.compare()
        except Exception as error:
            error.add_note("\n".join(self.history[-60:]))
            raise

    def compare(self) -> None:
        latest, serving = self.model.latest, self.model.serving
        listed = self.client.entries(self.switch.name).table_entries
        for table in (ROUTES, RULES):
            rows = sorted(latest.tables[table].items(), key=lambda item: item[1][0])
            expected = [row_of(table, key, value) for key, (_, value) in rows]
            found = [row for row in listed if row["table"] == table]
            assert (
                found == expected if table == RULES else sorted(found, key=str) == sorted(expected, key=str)
            )
        sessions = [
            each.clone_session_entry.replicas[0].instance for each in self._controller.read(session(0))
        ]
        assert sessions == [value for _, value in latest.tables[SESSIONS].values()]
        for key in range(4):
            seen = met(self.switch, key)
            assert seen.route == serving.route_for(key) and seen.rule in serving.rules_for(key), (key, seen)
        for clone in serving.shape.clones:
            copies = [0, *(value for _, value in serving.tables[SESSIONS].values())]
            assert instances(self.switch, clone, len(copies)) == copies

    # Writes

    def write(self) -> None:
        model, random, number = self.model, self.random, next(self._numbers)
        tables = [table for table in KEYS if model.latest.capacity(table)]
        if not tables:
            return
        table = random.choice(tables)
        key, value = random.choice(KEYS[table]), self._draw_value(table, model.latest.shape)
        sensible = [MODIFY, DELETE, DELETE] if key in model.latest.tables[table] else [INSERT]
        verb = random.choice([*sensible * 4, INSERT, MODIFY, DELETE])
        self.history.append(f"write {verb} {table} {key} {value}")
        expected = model.after(verb, table, key, (number, value))

        def outcome() -> str | None:
            """An older version still closes for a moment, and its bank takes room throughout a pause."""
            refusal = self._try_write(verb, table, key, value, f"key-{self.switch.vni}-{number}")
            if expected and refusal and not (model.is_paused and "two versions" in refusal):
                return None
            return refusal or "OK"

        answer = eventually(outcome)
        if answer == "OK":
            assert expected, "it should have been refused"
            model.serving.tables[table], model.latest.tables[table] = expected[1], expected[0]
            model.writes += 1

    def _try_write(self, verb: int, table: str, key, value: int, idempotency_key: str) -> str:
        """Return why it was refused, if it was."""
        if table == SESSIONS:
            (status,) = self._controller.write((verb, session(1, value)))
            return "" if status == "OK" else status
        section = {INSERT: "insert", MODIFY: "modify", DELETE: "delete"}[verb]
        rows = {section: [row_of(table, key, value)]}
        try:
            written = self.client.write(self.switch.name, idempotency_key=idempotency_key, **rows)
        except api.RefusedError as error:
            return str(error)
        self._repeatable = rows, idempotency_key, written
        return ""

    def repeat(self) -> None:
        if self._repeatable:
            rows, key, written = self._repeatable
            self.history.append(f"repeat {rows}")
            assert self.client.write(self.switch.name, idempotency_key=key, **rows) == written

    # Versions

    def edit(self) -> None:
        model, changed = self.model, self.random.sample(list(CHOICES), self.random.randrange(3))
        shape = replace(model.latest.shape, **{name: self.random.choice(CHOICES[name]) for name in changed})
        version, keeps = self._draw_version(shape), self.random.random() < 0.75
        self.history.append(f"edit {shape} {version.file} keeps={keeps}")
        expected = version.keeping(model.latest) if keeps else version
        try:
            acknowledgement = submit(self.switch, **self._keys_of(version), keep_entries=keeps)
        except api.RefusedError as error:
            assert expected is None, error
            return
        assert expected, "it should have been refused"
        self._follow(acknowledgement, expected, keeps=keeps)

    def undo(self) -> None:
        model = self.model
        number = self.random.randint(max(1, len(model.starts) - 5), len(model.starts))
        self.history.append(f"undo to {number} of {len(model.starts)}")
        restored = copy.deepcopy(model.starts[number - 1])
        restored.file = copy.deepcopy(restored.tables)
        kept = restored.keeping(model.latest) if model.writes else None
        acknowledgement = self.client.restore(self.switch.name, number)
        self._follow(acknowledgement, kept or restored, keeps=bool(kept), restores=number)

    def _follow(
        self, acknowledgement: api.Acknowledgement, version: Version, *, keeps: bool, restores: int = 0
    ) -> None:
        assert acknowledgement.discarded_writes == (0 if keeps else self.model.writes)
        self.model.acknowledge(version, keeps=keeps, restores=restores)
        if not self.model.is_paused:
            self.client.wait_until_live(self.switch.name, acknowledgement.version)

    def pause_or_resume(self) -> None:
        model = self.model
        model.is_paused = not model.is_paused
        self.history.append(f"paused={model.is_paused}")
        (self.client.pause if model.is_paused else self.client.resume)(self.switch.name)
        if not model.is_paused:
            self.client.wait_until_live(self.switch.name, len(model.starts))
            model.serving = model.latest

    def _draw_version(self, shape: Shape) -> Version:
        version = Version(shape, {}, {})
        for table, keys in KEYS.items():
            count = self.random.randint(0, min(version.capacity(table), len(keys), 3))
            drawn = self.random.sample(keys, count if self.random.random() < 0.6 else 0)
            version.file[table] = {
                k: (order, self._draw_value(table, shape)) for order, k in enumerate(drawn)
            }
        version.tables = copy.deepcopy(version.file)
        return version

    def _draw_value(self, table: str, shape: Shape) -> int:
        is_old = table == RULES and shape.has_old_rule and self.random.random() < 0.2
        return OLD_RULE if is_old else self.random.randrange(1, 128)

    def _keys_of(self, version: Version) -> dict:
        rows = [row_of(t, key, value) for t in (ROUTES, RULES) for key, (_, value) in version.file[t].items()]
        sessions = [
            {"clone_session_id": 1, "replicas": [{"egress_port": 2, "instance": value}]}
            for _, value in version.file[SESSIONS].values()
        ]
        return version.shape.keys(*rows, entries={"clone_session_entries": sessions})

    # Faults

    def drain(self) -> None:
        if not self.model.is_paused:
            switch = self.random.choice(self.client.deployment(self.switch.name).hosts)
            self.history.append(f"drain {switch}")
            self.client.drain("m", api.MaintenanceRequest(switches=[switch]))
            self.client.wait_until_drained("m")
            self.client.undrain("m")

    def change_the_leader(self) -> None:
        self.history.append("the leader is killed")
        self.switch.rig.cluster.signal(signal.SIGKILL, self.client.cluster().leader)
        self._controller.close()
        self._controller = self.switch.primary()


@contextmanager
def comparison(rig, seed: int) -> Iterator[Comparison]:
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        yield Comparison(Switch(rig, "switch", rig.vni(), host, stack), Random(seed))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=1000)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        running_rig(Path(folder)) as rig,
        comparison(rig, options.seed) as both,
    ):
        both.run(options.steps, with_faults=True)
    print(f"The cluster and the model agree after each of {options.steps} steps.")


if __name__ == "__main__":
    main()
