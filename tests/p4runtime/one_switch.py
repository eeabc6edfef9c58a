"""Holds a real cluster against a plain model of one switch, through random writes, edits and faults.

After each step both must give the same rows to a read, and do the same with packets. For a long run:

    python -m tests.p4runtime.one_switch --seed 7 --steps 5000 [--shards]
    python -m tests.p4runtime.one_switch --seed 7 --steps 14 --histories 500

Short histories, each of a new deployment and with few writes, are the cheapest search for a wrong undo.
With --shards the switches are tiny, and edits cut the tables into two or three shards, or join them again.
"""

import argparse
import asyncio
import copy
import itertools
import json
import signal
import socket
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import grpc
import msgspec
import pytest

from tasuki import api, store
from tasuki.cli.store import _on_store
from tasuki.control.leading.parcels import parcel_of
from tasuki.errors import NotFoundError
from tasuki.workload import clos
from tests.p4runtime.conftest import Switch
from tests.p4runtime.entries_model import (
    FIRST_INSERTED,
    KEYS,
    ROUTES,
    RULES,
    SESSIONS,
    SOME_B,
    Change,
    Model,
    RefusedError,
    Row,
    UnspecifiedError,
    Version,
    outranks,
)
from tests.p4runtime.test_keeping import instances, submit
from tests.p4runtime.test_replication import session
from tests.support.cluster import FABRIC, running_rig
from tests.support.p4runtime import DELETE, INSERT, MODIFY, Controller, Set
from tests.support.programs import samples
from tests.support.programs.lab import EGRESS_CLONE, INGRESS_CLONE, OLD_RULE, Shape, met_by
from tests.support.programs.oversized import TINY
from tests.support.waiting import PATIENCE_S, eventually

CHOICES = {
    "has_const_routes": (False, False, True),
    "route_mask": (None, None, 0x0F),
    "rules_size": (0, 2, 4, 8),
    "has_old_rule": (False, True),
    "idle_tables": (0, 6),
    "clones": ((), (INGRESS_CLONE,), (EGRESS_CLONE,), (INGRESS_CLONE, EGRESS_CLONE)),
    "key_bits": (8, 16),
    "value_bits": (8, 16),
    "has_second_key": (False, True),
    "has_offset": (False, True),
}
WIDE_PARAMETERS = (0, 6, 8, 8)
"""With these, a tiny switch holds all rows of a table, four, or three."""
SHARDS_FABRIC = clos(pods=3, racks=3, planes=2, spines=2, model=replace(TINY, stages=3, reprogram_ms=20))


def _by_match(row: dict) -> str:
    return str(row["match"])


def assert_listed_as_in(version: Version, listed: list[dict]) -> None:
    for table in (ROUTES, RULES):
        found = [row for row in listed if row["table"] == table]
        expected = [(version.spelt(table, key, row), row) for key, row in version.tables[table].items()]
        assert sorted(found, key=_by_match) == sorted((each for each, _ in expected), key=_by_match), (
            found,
            expected,
        )
        if table == RULES:
            ranked = [row for _, row in sorted(expected, key=lambda each: found.index(each[0]))]
            assert not any(outranks(b, a) for a, b in itertools.combinations(ranked, 2)), (
                found,
                expected,
            )


class Comparison:
    def __init__(self, switch: Switch, random: Random, *, draws_shards: bool) -> None:
        self.switch, self.client = switch, switch.rig.client
        self._prepare(random, draws_shards=draws_shards)
        self._backup: tuple[bytes, Version] | None = None
        self._repeatable: tuple[dict, str, dict] | None = None
        switch.deploy(**self._keys_of(self._first_version()))
        self._controller = switch.primary()

    def _prepare(self, random: Random, *, draws_shards: bool) -> None:
        self.random, self._draws_shards, self._choices = random, draws_shards, CHOICES
        self.history: list[str] = []
        self._tables, self._tries_tests = list(KEYS), True
        self._numbers = itertools.count(FIRST_INSERTED)

    def _first_version(self) -> Version:
        first = self._draw_version(Shape(wide_parameters=WIDE_PARAMETERS[-1] * self._draws_shards))
        self.history.append(f"first {first}")
        first.tables, first.ranks = copy.deepcopy(first.file), copy.deepcopy(first.file)
        self.model = Model(first, first)
        self.model.acknowledge(first)
        return first

    def run(self, steps: int, *, with_faults: bool) -> None:
        weights = {self.write: 60, self.repeat: 3, self.edit: 16, self.undo: 6, self.pause_or_resume: 3}
        weights[self.commit] = 2
        if with_faults:
            weights |= {self.drain: 0.7, self.change_the_leader: 0.5}
        self._run(weights, steps)

    def run_a_short_history(self, steps: int) -> None:
        """Edit only a few parts of the program, so that writes and files meet the same rows often."""
        self._choices = {name: CHOICES[name] for name in self.random.sample(list(CHOICES), 3)}
        weights = {self.write: 40, self.edit: 22, self.undo: 18, self.pause_or_resume: 10, self.commit: 3}
        if self.random.random() < 0.25:
            weights |= {self.back_up_or_restore: 16, self.delete_and_undelete: 1}
        self._tables, self._tries_tests = self.random.choice([[ROUTES], [RULES], list(KEYS)]), False
        self._run(weights, steps)

    def run_with_a_table_that_comes_and_goes(self, rounds: int) -> None:
        """Remove the written rules and bring them back, under pauses, which `run` seldom does."""
        self._choices = {"rules_size": (0, 0, 4, 8), "has_old_rule": (False, True, True), "key_bits": (8, 16)}
        for _ in range(rounds):
            self._run({partial(self.edit, rules_size=8): 1}, 1)
            self._run({self.write: 1}, 8)
            self.pause_or_resume()
            self._run({partial(self.edit, rules_size=0): 1}, 1)
            self._run({partial(self.edit, rules_size=8): 3, self.edit: 2, self.undo: 2, self.write: 3}, 6)
            self.pause_or_resume()

    def _run(self, weights: dict[Callable[[], None], float], steps: int) -> None:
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
        assert_listed_as_in(latest, listed)
        sessions = [
            each.clone_session_entry.replicas[0].instance for each in self._controller.read(session(0))
        ]
        assert sessions == [row.value for row in latest.tables[SESSIONS].values()]
        for a, b in ((0, 0), (1, 0), (2, 0), (3, SOME_B), (1, SOME_B)):
            self.switch.send(samples.frame(a=a, b=b))
            seen = met_by(self.switch.delivered())
            assert seen.route == serving.route_for(a, b) and seen.rule in serving.rules_for(a), (a, b, seen)
        for clone in serving.shape.clones:
            copies = [0, *(row.value for row in serving.tables[SESSIONS].values())]
            assert instances(self.switch, clone, len(copies)) == copies

    # Writes

    def _draw_write(self) -> tuple[int, str, object, Row] | None:
        model, random, number = self.model, self.random, next(self._numbers)
        tables = [table for table in self._tables if model.latest.capacity(table)]
        if not tables:
            return None
        table = random.choice(tables)
        key, row = random.choice(model.latest.keys(table)), self._draw_row(table, model.latest.shape, number)
        row = row._replace(has_metadata=table == SESSIONS)
        if (files := [each.file[table].get(key) for each in model.versions[-3:]]) and random.random() < 0.3:
            given, shape = random.choice(files), model.latest.shape
            if given and model.latest.converted(shape, table, key, given, may_drop=False):
                row = row._replace(value=given.value, offset=row.offset and (given.offset or row.offset))
        sensible = [MODIFY, DELETE, DELETE] if key in model.latest.tables[table] else [INSERT]
        verb = random.choice([*sensible * 4, INSERT, MODIFY, DELETE])
        self.history.append(f"write {verb} {table} {key} {row}")
        return verb, table, key, row

    def write(self) -> None:
        if (drawn := self._draw_write()) is None:
            return
        (verb, table, key, row), model = drawn, self.model
        expected = model.can_write(verb, table, key, row)

        def outcome() -> str | None:
            """An older version still closes for a moment, and its bank takes room throughout a pause."""
            refusal = self._try_write(verb, table, key, row, f"key-{self.switch.vni}-{row.order}")
            if expected and refusal and not (model.is_paused and "two versions" in refusal):
                if self.history[-1] != (line := f"refused: {refusal}"):
                    self.history.append(line)
                return None
            return refusal or "OK"

        answer = eventually(outcome)
        if answer == "OK":
            assert expected, "it should have been refused"
            model.write(table, key, None if verb == DELETE else row)

    def _try_write(self, verb: int, table: str, key, row: Row, idempotency_key: str) -> str:
        """Return why it was refused, if it was."""
        if table == SESSIONS:
            (status,) = self._controller.write((verb, session(1, row.value)))
            return "" if status == "OK" else status
        section = {INSERT: "insert", MODIFY: "modify", DELETE: "delete"}[verb]
        rows = {section: [self.model.latest.spelt(table, key, row)]}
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

    def _draw_edit(self, **fixed) -> tuple[Version, bool | None]:
        version, keeps = (
            self._draw_version(replace(self._draw_shape(), **fixed)),
            self.random.choice([None, None, None, True, False]),
        )
        if self.random.random() < 0.5:
            self._stay_near_the_last_file(version)
        self.history.append(f"edit {version} keeps={keeps}")
        return version, keeps

    def edit(self, **fixed) -> None:
        version, keeps = self._draw_edit(**fixed)
        keys = self._keys_of(version) | ({} if keeps is None else {"keep_entries": keeps})
        self._refuse_by_a_test(self.model.change_to(version, keeps), keys)
        if self._orphans_rows(self.model.change_to(version, keeps)):
            with pytest.raises(api.RefusedError) as refused:
                submit(self.switch, **keys)
            assert [(each.code, each.subjects) for each in refused.value.reasons] == [("data_loss", (RULES,))]
            self.compare()
            keys["accept_loss"] = True
        self._change(self.model.change_to(version, keeps), lambda: submit(self.switch, **keys))

    def _orphans_rows(self, change: Change) -> bool:
        """Say whether a change that is otherwise sound removes a table with written rows."""
        try:
            change.make()
        except RefusedError:
            return False
        return change.orphans_rows

    def _refuse_by_a_test(self, change: Change, keys: dict) -> None:
        """Send every other edit first with tests, of which the model says that only the last fails."""
        if len(self.model.versions) % 2 or not self._tries_tests:
            return
        try:
            change.make()
        except RefusedError:
            return
        routes = [(a, b, change.version.route_for(a, b)) for a in range(4) for b in (0, SOME_B)]
        tests = [
            {"port": 1, "in": samples.frame(a=a, b=b).hex(), "out_port": 2, "fields": {"h.out": route}}
            for a, b, route in [*routes, (0, 0, 1 << 32)]
        ]
        with pytest.raises(api.RefusedError) as refused:
            submit(self.switch, **keys, tests=tests)
        [reason] = refused.value.reasons
        assert (reason.code, reason.message.split(":")[0]) == ("test_failed", f"Test {len(tests)}"), reason
        self.compare()

    def commit(self) -> None:
        """Set the pipeline as a controller does, which also ends a pause."""
        version, keeps = (
            Version(self._draw_shape(), {table: {} for table in KEYS}),
            self.random.random() < 0.7,
        )
        self.history.append(f"commit {version.shape} reconciles={keeps}")
        if keeps:
            version.inherit(self.model.serving)
        action = Set.RECONCILE_AND_COMMIT if keeps else Set.VERIFY_AND_COMMIT
        program = json.dumps(version.shape.program()).encode()
        if self._orphans_rows(self.model.change_to(version, keeps)):
            with pytest.raises(grpc.RpcError, match="data_loss"):
                self._controller.set_pipeline(action, p4info=None, p4_device_config=program)
            return

        def send() -> api.Acknowledgement:
            try:
                self._controller.set_pipeline(action, p4info=None, p4_device_config=program)
            except grpc.RpcError as error:
                if "cannot keep" not in error.details():
                    raise
                raise api.RefusedError(
                    error.details(), [api.Reason(code="entry_does_not_fit", message="")]
                ) from None
            self.model.is_paused = False
            discarded = self.client.versions(self.switch.name)[-1].discarded_rows
            return api.Acknowledgement(
                version=len(self.model.versions) + 1, metadata_bytes=0, discarded_rows=discarded
            )

        self._change(self.model.change_to(version, keeps), send)

    def undo(self) -> None:
        versions = self.model.versions
        number = self.random.randint(max(1, len(versions) - 5), len(versions))
        self.history.append(f"undo to {number} of {len(versions)}")
        with suppress(UnspecifiedError):
            self._change(self.model.undo_to(number), lambda: self.client.restore(self.switch.name, number))

    def back_up_or_restore(self) -> None:
        model, state = self.model, self.switch.rig.cluster.state.path
        if self._backup is None or self.random.random() < 0.2:
            self.history.append("back up")
            parcel = asyncio.run(parcel_of(_on_store(state, store.read_store), self.switch.name))
            self._backup = msgspec.json.encode(parcel), model.serving.saved()
            return
        self.history.append("restore")
        parcel, saved = self._backup
        (change := replace(model.change_to(saved.again(), keeps=False), backup=saved)).make()
        answer = self.client.restore_from_backup(self.switch.name, parcel)
        assert answer.discarded_rows == change.discarded, (answer, change.discarded)
        self._acknowledge(change.version)

    def delete_and_undelete(self) -> None:
        self.history.append("delete and undelete")
        saved, name = self.model.serving.saved(), self.switch.name
        self._controller.close()
        self.client.delete(name)
        self.client.wait_until_live(name, self.client.undelete(name).version)
        saved.written, saved.ranks = saved.saved_writes(restored_in=0), copy.deepcopy(saved.tables)
        self.model, self._repeatable = Model(saved, saved), None
        self.model.acknowledge(saved)
        self._controller = self.switch.primary()

    def _change(self, change: Change, send: Callable[[], api.Acknowledgement]) -> None:
        try:
            change.make()
        except RefusedError:
            with pytest.raises(api.RefusedError, match="cannot keep"):
                send()
            return
        answer = send()
        assert (answer.discarded_rows, answer.restored_rows) == (change.discarded, change.restored), (
            answer,
            change.discarded,
            change.restored,
        )
        self._acknowledge(change.version)

    def _acknowledge(self, version: Version) -> None:
        self.model.acknowledge(version)
        if not self.model.is_paused:
            self.client.wait_until_live(self.switch.name, version.number)

    def pause_or_resume(self) -> None:
        model = self.model
        model.is_paused = not model.is_paused
        self.history.append(f"paused={model.is_paused}")
        (self.client.pause if model.is_paused else self.client.resume)(self.switch.name)
        if not model.is_paused:
            self.client.wait_until_live(self.switch.name, len(model.versions))
            model.flip()

    def _draw_shape(self) -> Shape:
        changed = self.random.sample(list(self._choices), self.random.randrange(4))
        drawn = {name: self.random.choice(self._choices[name]) for name in changed}
        if self._draws_shards and self.random.random() < 0.3:
            drawn["wide_parameters"] = self.random.choice(WIDE_PARAMETERS)
        return replace(self.model.latest.shape, **drawn)

    def _draw_version(self, shape: Shape) -> Version:
        random = self.random
        version = Version(shape, {}, added_offset=random.choice([None, 5, 6]) if shape.has_offset else None)
        for table in KEYS:
            count = random.randint(0, min(version.capacity(table), len(version.keys(table)), 3))
            drawn = random.sample(version.keys(table), count if random.random() < 0.6 else 0)
            version.file[table] = {
                key: self._draw_row(table, shape, order) for order, key in enumerate(drawn)
            }
        return version

    def _stay_near_the_last_file(self, version: Version) -> None:
        """Most edits leave most of a file's rows alone."""
        latest = self.model.latest
        for table, rows in latest.file.items():
            kept = {
                k: version.converted(latest.shape, table, k, row, may_drop=True) for k, row in rows.items()
            }
            if self.random.random() < 0.4:
                kept |= dict(list(version.file[table].items())[:1])
            fitting = [(key, row) for key, row in kept.items() if row][: version.capacity(table)]
            version.file[table] = {key: row._replace(order=order) for order, (key, row) in enumerate(fitting)}

    def _draw_row(self, table: str, shape: Shape, order: int) -> Row:
        random = self.random
        if table == RULES and shape.has_old_rule and random.random() < 0.2:
            return Row(order, OLD_RULE)
        is_wide = table != SESSIONS and shape.value_bits > 8 and random.random() < 0.1
        value = 300 if is_wide else random.randrange(1, random.choice([4, 128]))
        return Row(order, value, random.choice([5, 7]) if table == ROUTES and shape.has_offset else None)

    def _keys_of(self, version: Version) -> dict:
        rows = [version.spelt(t, key, row) for t in (ROUTES, RULES) for key, row in version.file[t].items()]
        sessions = [
            {"clone_session_id": 1, "replicas": [{"egress_port": 2, "instance": row.value}]}
            for row in version.file[SESSIONS].values()
        ]
        added = {} if version.added_offset is None else {"route": {"offset": version.added_offset}}
        return version.shape.keys(*rows, entries={"clone_session_entries": sessions}, added_params=added)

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
def comparison(
    rig, seed: int, *, draws_shards: bool = False, kind=Comparison, name: str = "switch"
) -> Iterator[Comparison]:
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        yield kind(Switch(rig, name, rig.vni(), host, stack), Random(seed), draws_shards=draws_shards)


def run_short_histories(rig, seeds: Iterable[int], steps: int) -> None:
    for seed in seeds:
        try:
            with comparison(rig, seed, name=f"history-{seed}") as both:
                both.run_a_short_history(steps)
        except Exception as error:
            error.add_note(f"The seed was {seed}.")
            raise
        finally:
            with suppress(NotFoundError):  # Its first version may have been refused.
                rig.client.delete(f"history-{seed}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--shards", action="store_true")
    parser.add_argument("--histories", type=int, help="Run this many short ones, from the seed on.")
    options = parser.parse_args()
    Controller.stream_lasts_s = None  # A long run would otherwise lose its primary.
    with (
        tempfile.TemporaryDirectory() as folder,
        running_rig(Path(folder), fabric=SHARDS_FABRIC if options.shards else FABRIC) as rig,
    ):
        if options.histories:
            run_short_histories(rig, range(options.seed, options.seed + options.histories), options.steps)
        else:
            with comparison(rig, options.seed, draws_shards=options.shards) as both:
                both.run(options.steps, with_faults=True)
    print(f"The cluster and the model agree after each of {options.steps} steps.")


if __name__ == "__main__":
    main()
