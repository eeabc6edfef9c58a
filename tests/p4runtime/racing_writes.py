"""Holds a real cluster against a plain model, with writes in flight across edits, and late copies.

In each step several writes race one or two edits, which reorder keys and parameters, and widen and lengthen a
register. No two writes of a step touch the same row or cell, so the model needs no order among them. For a
long run:

    python -m tests.p4runtime.racing_writes --seed 7 --steps 500
"""

import argparse
import itertools
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from random import Random
from typing import NamedTuple

from finsy.proto import p4r

from tasuki import api
from tasuki.writes.deployment import KEPT_RECEIPTS
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_keeping import submit
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_truthfulness import with_key
from tests.support.cluster import running_rig
from tests.support.p4runtime import DELETE, INSERT, MODIFY, Controller
from tests.support.programs import samples
from tests.support.programs.lab import met_by
from tests.support.programs.pairs import Pairs, by_name, cell, entry, row

KEYS = list(itertools.permutations(range(1, 10), 2))
BATCH_SIZES = (40, 5, 2, 1, 1, 1)
"""The first is long enough to be read by native code."""
_SECTIONS = {INSERT: "insert", MODIFY: "modify", DELETE: "delete"}
_STATUSES = {"entry_exists": "ALREADY_EXISTS", "entry_missing": "NOT_FOUND"}


class Request(NamedTuple):
    """`send` sends one more copy, and returns the status of each update."""

    send: Callable[[], list[str]]
    expected: list[str]


class Race:
    """Its switch must run `Pairs()`, with no rows."""

    def __init__(self, switch: Switch, random: Random) -> None:
        self.switch, self.client, self.random = switch, switch.rig.client, random
        self.program = Pairs()
        self.rows: dict[tuple[int, int], tuple[int, int]] = {}
        self.cells: dict[int, int] = {}
        self._answered: list[Request] = []
        self._keys = (f"race-{switch.vni}-{number}" for number in itertools.count())
        self._controller = switch.primary()

    def run(self, steps: int) -> None:
        for _ in range(steps):
            self.write_beside_edits()
            self.compare()
            for request in self.random.sample(self._answered[-KEPT_RECEIPTS // 2 :], 5):
                assert request.send() == request.expected, "a late copy got another answer"
            self.compare()

    def write_beside_edits(self) -> None:
        random, under_way = self.random, []
        keys = iter(random.sample(KEYS, len(KEYS)))

        def begin(request: Request, after_s: float) -> None:
            under_way.append((request, pool.submit(lambda: time.sleep(after_s) or request.send())))

        with ThreadPoolExecutor(16) as pool:
            for size in BATCH_SIZES:
                begin(self._batch(list(itertools.islice(keys, size))), random.uniform(0, 0.08))
            for key in itertools.islice(keys, 2):
                begin(self._write_over_http(key), random.uniform(0, 0.08))
            for index in random.sample(range(1, 8), random.randint(1, 2)):
                version = self._edit()
                begin(self._write_cells([index, self.program.cell_count - 1]), 0)
        for request, answer in under_way:
            assert answer.result() == request.expected, (answer.result(), request.expected)
            self._answered.append(request)
        self.client.wait_until_live(self.switch.name, version)

    def compare(self) -> None:
        listed = by_name(self.client.entries(self.switch.name).table_entries)
        assert listed == self.rows, listed.items() ^ self.rows.items()
        read = self._controller.read(p4r.RegisterEntry())
        cells = {each.index.index: n for each in read if (n := int.from_bytes(each.data.bitstring))}
        assert cells == self.cells, cells.items() ^ self.cells.items()
        for a, b in self.random.sample(KEYS, 5):
            self.switch.send(samples.frame(a=a, b=b))
            assert met_by(self.switch.delivered())[:2] == self.rows.get((a, b), (0, 0))

    def _edit(self) -> int:
        random, last = self.random, self.program
        self.program = replace(
            last,
            keys=tuple(random.sample(last.keys, 2)),
            parameters=tuple(random.sample(last.parameters, 2)),
            route_bits=random.choice([16, 32]),
            cell_bits=last.cell_bits + random.randrange(2),
            cell_count=last.cell_count + 1,
        )
        return submit(self.switch, **self.program.document()).version

    def _draw_update(self, key: tuple[int, int]) -> tuple[int, tuple[int, int], str]:
        """Draw a verb and arguments, apply them to the model, and return them with their status."""
        verb, arguments = self.random.choice(list(_SECTIONS)), tuple(self.random.sample(range(1, 1 << 16), 2))
        if (key in self.rows) == (verb == INSERT):
            return verb, arguments, "ALREADY_EXISTS" if verb == INSERT else "NOT_FOUND"
        self.rows[key] = arguments
        if verb == DELETE:
            del self.rows[key]
        return verb, arguments, "OK"

    def _batch(self, keys: list[tuple[int, int]]) -> Request:
        drawn = {key: self._draw_update(key) for key in keys}
        updates = [(verb, entry(*key, *arguments)) for key, (verb, arguments, _) in drawn.items()]
        return self._over_p4runtime(updates, [status for _, _, status in drawn.values()])

    def _write_cells(self, indexes: list[int]) -> Request:
        """Each value needs all the bits of the latest version."""
        top_bit = 1 << (self.program.cell_bits - 1)
        self.cells |= {index: top_bit + self.random.randrange(top_bit) for index in indexes}
        updates = [(MODIFY, cell(index, self.cells[index])) for index in indexes]
        return self._over_p4runtime(updates, ["OK"] * len(updates))

    def _over_p4runtime(self, updates: list, expected: list[str]) -> Request:
        keyed = with_key(self._controller, next(self._keys))
        return Request(lambda: keyed.write(*updates), expected)

    def _write_over_http(self, key: tuple[int, int]) -> Request:
        verb, arguments, status = self._draw_update(key)
        write = {_SECTIONS[verb]: [row(*key, *arguments)], "idempotency_key": next(self._keys)}

        def send() -> list[str]:
            try:
                self.client.write(self.switch.name, **write)
            except api.RefusedError as error:
                return [_STATUSES.get(error.reasons[0].code, str(error))]
            return ["OK"]

        return Request(send, [status])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=100)
    options = parser.parse_args()
    Controller.stream_lasts_s = None
    with tempfile.TemporaryDirectory() as folder, running_rig(Path(folder)) as rig, ExitStack() as stack:
        Race(deployed(rig, stack, **Pairs().document()), Random(options.seed)).run(options.steps)
    print(f"The cluster and the model agree after each of {options.steps} steps.")


if __name__ == "__main__":
    main()
