"""`apply --undo-if-drops`: waits for the cluster's guard over one edit, and words its verdict."""

from tasuki.cli.remote.session import Session
from tasuki.errors import TasukiError


class GuardedEdit:
    def __init__(self, session: Session, name: str, watch_s: float, timeout_s: float) -> None:
        self._session, self._name, self._watch_s, self._timeout_s = session, name, watch_s, timeout_s
        self._failure = ""

    def watch(self, number: int) -> tuple[dict[str, object], str]:
        """Wait for the verdict on a version that has gone live. Return it as JSON keys and as text."""
        name, client = self._name, self._session.client
        with self._session.progress(f"{name}: watching version {number}"):
            guard = client.wait_for_guard(name, number, timeout_s=self._watch_s + 2 * self._timeout_s)
        if guard is None:
            return {"guard": None}, "It is the first version, so there is none to compare it with."
        self._failure = guard.outcome
        if guard.state == "undone":
            self._failure += f" Version {guard.undone_by_version} undoes the edit, and is live."
        return {"guard": guard}, guard.findings

    def raise_if_failed(self) -> None:
        if self._failure:
            raise TasukiError(self._failure)
