"""Holds a cluster that gets held versions against a model of one switch, which never hears of them.

The model has no rule for pauses. Whatever a held version leaves behind shows as a difference: in the next
edit's verdict or rows, or in what a later undo brings back. For a long run:

    python -m tests.p4runtime.held_versions --seed 7 --rounds 300
"""

import argparse
import contextlib
import tempfile
from collections.abc import Sequence
from pathlib import Path

from tasuki import api
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.p4runtime.entries_model import Change, RefusedError, Version
from tests.p4runtime.one_switch import CHOICES, Comparison, comparison
from tests.p4runtime.test_keeping import submit
from tests.support.cluster import running_rig

_CHANGES = "rules_size", "has_offset", "key_bits", "value_bits", "has_second_key", "has_old_rule"


class HeldVersions(Comparison):
    """`_served` has the cluster's number of each of the model's versions."""

    def run_rounds(self, rounds: int, changes: Sequence[str] = _CHANGES) -> None:
        self._choices = {name: CHOICES[name] for name in changes}
        self._served = [1]
        for _ in range(rounds):
            self._run({self.write: 1}, 5)
            for step in (self.hold_versions_and_replace_them, self.undo_to_one_that_served):
                self._run({step: 1}, 1)

    def hold_versions_and_replace_them(self) -> None:
        self.client.pause(self.switch.name)
        for _ in range(self.random.randint(1, 3)):
            if self.random.random() < 0.35:
                self._hold_an_undo()
                continue
            version, keeps = self._draw_a_near_version(), self.random.choice([None, None, True, True, False])
            with contextlib.suppress(api.RefusedError):
                submit(self.switch, **self._keys_of(version), keep_entries=keeps, accept_loss=True)
                self.history.append(f"held {version.shape} {version.file} {version.added_offset} {keeps=}")
        if self.random.random() < 0.3 or not any(self._try_an_edit() for _ in range(3)):
            self._hold_an_undo()
            self.undo_to_one_that_served()

    def _hold_an_undo(self) -> None:
        abandoned = self.random.choice(self.client.versions(self.switch.name)).number
        self.history.append(f"held undo to {abandoned}")
        self.client.restore(self.switch.name, abandoned)

    def _draw_a_near_version(self) -> Version:
        version = self._draw_version(self._draw_shape())
        if self.random.random() < 0.6:
            self._stay_near_the_last_file(version)
        return version

    def _try_an_edit(self) -> bool:
        version = self._draw_a_near_version()
        self.history.append(f"edit {version.shape} {version.file} {version.added_offset}")
        change, keys = self.model.change_to(version), self._keys_of(version)
        expected = {"data_loss"} if self._orphans_rows(change) else set()
        try:
            change.make()
        except RefusedError:
            expected = {"entry_does_not_fit"}
        try:
            answer, codes = submit(self.switch, **keys), set()
        except api.RefusedError as error:
            answer, codes = None, {each.code for each in error.reasons}
            self.history.append(str(error.reasons))
        assert codes == expected, (codes, expected)
        if answer:
            self._serve(change, answer)
        return bool(answer)

    def undo_to_one_that_served(self) -> None:
        latest = self.client.deployment(self.switch.name).version
        place = self.random.choice(
            [n for n, each in enumerate(self._served) if each > latest - KEPT_VERSIONS]
        )
        self.history.append(f"undo to {self._served[place]}")
        (change := self.model.undo_to(place + 1)).make()
        self._serve(change, self.client.restore(self.switch.name, self._served[place]))

    def _serve(self, change: Change, answer: api.Acknowledgement) -> None:
        version, number = change.version, answer.version
        self.history.append(f"version {number} serves {version.tables}")
        assert answer.discarded_rows == change.discarded, (answer, change.discarded)
        self.client.resume(self.switch.name)
        self.client.wait_until_live(self.switch.name, number)
        self.model.acknowledge(version)
        self._served.append(number)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--changes", nargs=3, default=_CHANGES, help="Edit only these parts of the program.")
    given = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        running_rig(Path(folder)) as rig,
        comparison(rig, given.seed, kind=HeldVersions) as both,
    ):
        both.run_rounds(given.rounds, given.changes)


if __name__ == "__main__":
    main()
