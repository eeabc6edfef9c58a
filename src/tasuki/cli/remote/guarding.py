"""`apply --undo-if-drops`: runs the guard around one edit, and prints its progress."""

from dataclasses import asdict

from tasuki import api
from tasuki.cli.remote.session import Session
from tasuki.client.guard import Guard
from tasuki.errors import ConflictError, NotFoundError, TasukiError


class GuardedEdit:
    """Making one measures the drops of the live version, and so comes before the edit is sent."""

    def __init__(
        self, session: Session, name: str, most_rise: float, watch_s: float, timeout_s: float
    ) -> None:
        self._session, self._name = session, name
        self._most_rise, self._watch_s, self._timeout_s = most_rise, watch_s, timeout_s
        self._guard = Guard(session.client, name, most_rise=most_rise)
        self._failure: str | None = None
        try:
            present = session.client.deployment(name)
        except NotFoundError:
            return
        if present.state == "paused":
            raise ConflictError(
                f"The rollout of {name} is paused, so a new version could not be watched. Nothing was sent."
            )
        present = session.wait_until_live(name, present.version, timeout_s)
        with session.progress(f"{name}: measuring the drops of version {present.reachable_version}"):
            self._guard.measure_baseline(present)

    def watch(self, number: int) -> tuple[dict[str, object], str]:
        """Watch a version that has just gone live, and undo it if need be.

        Return the outcome as JSON keys and as text.
        """
        name = self._name
        if number == 1:
            return {"guard": None}, "It is the first version, so there is none to compare it with."
        own = [each for each in self._session.client.versions(name) if each.number == number]
        with self._session.progress(f"{name}: watching the drops of version {number}"):
            watch = self._guard.watch(number, self._watch_s)
        undone_by = None
        if watch.has_risen:
            undone_by, outcome = self._undo(own[0])
            self._failure = (
                f"The drops of {name} rose by more than {self._most_rise:g}% of its packets. {outcome}"
            )
        elif watch.is_overtaken:
            self._failure = f"A later version replaced version {number} of {name} before its watch had ended."
        words = f"No packet entered in {watch.after.watched_s:.1f} s, so its drops could not be judged."
        if watch.after.packets:
            words = (
                f"Its program dropped {watch.after.percent:.1f}% of {watch.after.packets:,} packets in "
                f"{watch.after.watched_s:.1f} s, against {watch.before.percent:.1f}% before."
            )
        return {"guard": asdict(watch) | {"undone_by_version": undone_by}}, words

    def raise_if_failed(self) -> None:
        if self._failure:
            raise TasukiError(self._failure)

    def _undo(self, version: api.Version) -> tuple[int | None, str]:
        """Undo a version. Return the number of the undoing version, if any, and a message."""
        try:
            undo = self._guard.undo(version)
        except TasukiError as error:
            return None, f"The undo of version {version.number} failed: {error}"
        if undo is None:
            return None, f"Version {version.number} was not undone, since someone has submitted a later one."
        words = f"Version {undo.version} undoes the edit"
        if self._session.client.deployment(self._name).state == "paused":
            return undo.version, f"{words}, but someone has paused the rollout. Run `tasuki rollout resume`."
        self._session.wait_until_live(self._name, undo.version, self._timeout_s)
        return undo.version, f"{words}, and is live."
