"""The methods of `Client` for deployments, their versions and their entries."""

import contextlib
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain

import msgspec

from tasuki import api
from tasuki.client.calls import LONG_TIMEOUT_S, READ_TIMEOUT_S, SOLVE_TIMEOUT_S, Answer, Calls, api_path
from tasuki.client.chunks import as_stored, with_chunks_named
from tasuki.client.transport import HttpRequest
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.p4 import require_within_limits
from tasuki.p4.limits import LARGE_ROWS_BYTES
from tasuki.values.digests import digest

_GUARD_POLL_S = 0.25


class DeploymentCalls(Calls):
    """A tenant's requests."""

    def apply(
        self,
        name: str,
        body: bytes,
        *,
        base_version: int | None = None,
        idempotency_key: str | None = None,
        message: str | None = None,
        on_progress: Callable[[int, int], object] | None = None,
        undo_if_drops: float | None = None,
        undo_if_traffic_falls: float | None = None,
        watch_s: float | None = None,
    ) -> api.Acknowledgement:
        """`body` is an `api.DeploymentRequest` as JSON, such as `read_deployment` gives.

        Of a large deployment, only the rows that the latest version lacks are sent, unless it has an
        `idempotency_key`. `on_progress` is called with the bytes sent so far, and the total.
        With `undo_if_drops` the cluster guards the version: see `wait_for_guard`.
        """
        key = idempotency_key or uuid.uuid4().hex
        query: dict[str, str | float | None] = {"base_version": base_version, "message": message}
        query |= {
            "undo_if_drops": undo_if_drops,
            "undo_if_traffic_falls": undo_if_traffic_falls,
            "watch_s": watch_s,
        }
        whole = HttpRequest("PUT", api_path("deployments", name), SOLVE_TIMEOUT_S, body, query, key)
        whole = replace(whole, on_progress=on_progress)
        if idempotency_key:  # A repeat must be the same request, whichever version is the latest by then.
            return self._ask(api.Acknowledgement, whole)
        return self._send_deployment(api.Acknowledgement, name, whole)

    def _send_deployment(self, kind: type[Answer], name: str, whole: HttpRequest) -> Answer:
        if whole.body and len(whole.body) >= LARGE_ROWS_BYTES:
            require_within_limits(size_bytes=len(whole.body))
            with contextlib.suppress(NotFoundError):  # There is no such version, or no longer.
                latest = self.versions(name)[-1].number
                shorter = with_chunks_named(whole.body, self.row_chunks(name, latest).chunks)
                if shorter is not whole.body:
                    query = {**(whole.query or {}), "rows_of": latest}
                    # It gets a key of its own, which a 404 uses up.
                    return self._ask(kind, replace(whole, body=shorter, query=query, idempotency_key=None))
        return self._ask(kind, whole)

    def row_chunks(self, name: str, version: int) -> api.RowChunks:
        parts = "deployments", name, "versions", str(version), "chunks"
        return self._get(api.RowChunks, *parts, timeout_s=SOLVE_TIMEOUT_S)

    def version_that_is(self, name: str, body: bytes) -> api.Version | None:
        """Return the latest version if submitting this body would change nothing, not even undo a write."""
        try:
            latest = self.versions(name)[-1]
            stored = self.row_chunks(name, latest.number) if len(body) >= LARGE_ROWS_BYTES else None
        except NotFoundError:
            return None
        body = with_chunks_named(body, stored.chunks) if stored else body
        if (stored or latest).digest != digest(as_stored(body, is_in_chunks=bool(stored and stored.chunks))):
            return None
        replaces = msgspec.json.decode(body).get("keep_entries") is False
        return None if latest.is_being_edited or (replaces and not latest.has_only_its_file) else latest

    def document(
        self, name: str, version: int, *, with_kept_settings: bool = False, file: bool = False
    ) -> bytes:
        """Return a version as it was submitted, with its program and entries inline.

        With `file`, a version that a controller made is replaced by the last file that was applied.
        """
        path = api_path("deployments", name, "versions", str(version))
        options = {"with_kept_settings": with_kept_settings, "file": file}
        query = {option: "true" for option, is_set in options.items() if is_set}
        return self._transport.send(HttpRequest("GET", path, SOLVE_TIMEOUT_S, None, query))

    def program_json(self, name: str) -> bytes:
        """Return what p4c wrote for the latest version."""
        document = self.document(name, self.versions(name)[-1].number)
        return bytes(msgspec.json.decode(document, type=dict[str, msgspec.Raw])["program"])

    def drift(self, name: str) -> dict[str, api.Drift]:
        """Return the tables whose entries differ from the last file that was applied."""
        return self._get(dict[str, api.Drift], "deployments", name, "drift", timeout_s=SOLVE_TIMEOUT_S)

    def restore(
        self, name: str, version: int, *, base_version: int | None = None, reject: bool = False
    ) -> api.Acknowledgement:
        """Submit an earlier version again. With `reject`, the latest one is marked as bad."""
        path, query = (
            api_path("deployments", name, "versions", str(version), "restore"),
            {"base_version": base_version, "reject": "true" if reject else None},
        )
        return self._ask(
            api.Acknowledgement, HttpRequest("POST", path, SOLVE_TIMEOUT_S, None, query, uuid.uuid4().hex)
        )

    def plan(self, name: str, body: bytes, *, replay_s: float | None = None) -> api.Plan:
        """Plan a deployment.

        With `replay_s`, also sample its packets for at most that long, and replay them.
        """
        query = {} if replay_s is None else {"replay": "true", "replay_s": str(replay_s)}
        path = api_path("deployments", name, "plan")
        return self._send_deployment(api.Plan, name, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body, query))

    def explain_document(self, name: str, body: bytes) -> api.Explanation:
        """Explain a deployment that has not been submitted."""
        path = api_path("deployments", name, "plan", "explanation")
        return self._ask(api.Explanation, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body))

    def trace_document(self, name: str, body: bytes, packet: api.TraceRequest) -> api.Trace:
        """Trace a packet through a deployment that has not been submitted."""
        path = api_path("deployments", name, "plan", "trace")
        query = {"port": str(packet.port), "frame": packet.frame_bytes().hex()}
        return self._ask(api.Trace, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body, query))

    def plan_together(self, bodies: Mapping[str, bytes]) -> list[api.Plan]:
        """Plan each deployment, by its name, as if the earlier ones that fit were live."""
        keys = {name: msgspec.json.decode(body, type=dict[str, msgspec.Raw]) for name, body in bodies.items()}
        content = msgspec.json.encode({"deployments": [{**own, "name": name} for name, own in keys.items()]})
        timeout_s = len(bodies) * SOLVE_TIMEOUT_S
        return self._ask(list[api.Plan], HttpRequest("POST", api_path("plans"), timeout_s, content))

    def wait_until_live(
        self,
        name: str,
        version: int,
        *,
        timeout_s: float = 300.0,
        on_progress: Callable[[api.Deployment], object] = lambda _: None,
        where_reachable: bool = False,
    ) -> api.Deployment:
        """Wait until this version, or a later one, is live and serves.

        After a stop this also waits for the start.

        With `where_reachable`, it does not wait for the `unreachable_ports` of the deployment.
        """

        def is_live(now: api.Deployment) -> bool:
            return (
                now.serving
                and ((where_reachable and now.reachable_version) or now.live_version or 0) >= version
            )

        deadline_s = time.monotonic() + timeout_s
        request = HttpRequest(
            "GET",
            api_path("deployments", name),
            READ_TIMEOUT_S,
            query={"allow_stale": "true", "until_live": version},
        )
        answers = self._watch(api.Deployment, request)
        while not is_live(deployment := next(answers)):
            if time.monotonic() > deadline_s:
                obstacles = "".join(
                    f" {each.message}" for each in deployment.blocked if each.code != "overdue"
                )
                raise UnavailableError(
                    f"Version {version} of {name} is acknowledged, but after {timeout_s:.0f} s it still "
                    f"waits for {deployment.waiting_for}.{obstacles} The rollout goes on."
                )
            on_progress(deployment)
        return deployment

    def wait_for_guard(self, name: str, version: int, *, timeout_s: float = 3900.0) -> api.Guard | None:
        """Wait until a version's guard, if it has one, has judged it, and has undone it if need be."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            guard = next((each.guard for each in self.versions(name) if each.number == version), None)
            if guard is None or guard.state not in ("watching", "undoing"):
                return guard
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"The guard of version {version} of {name} is still {guard.state}. It goes on."
                )
            time.sleep(_GUARD_POLL_S)

    def deployment(self, name: str) -> api.Deployment:
        """Return a deployment's status. Its counts may be stale, in which case `stale_counts_s` is set."""
        return self._ask(api.Deployment, _allowing_stale_counts("deployments", name))

    def deployments(self) -> list[api.Deployment]:
        return self._ask(list[api.Deployment], _allowing_stale_counts("deployments"))

    def delete(self, name: str) -> None:
        self._do("DELETE", "deployments", name)

    def deleted(self) -> list[api.DeletedDeployment]:
        return self._get(list[api.DeletedDeployment], "deleted")

    def undelete(self, name: str) -> api.Acknowledgement:
        return self._ask(
            api.Acknowledgement, HttpRequest("POST", api_path("deleted", name, "restore"), LONG_TIMEOUT_S)
        )

    def purge(self, name: str) -> None:
        """Forget a deleted deployment, so that its deletion can no longer be undone."""
        self._do("DELETE", "deleted", name)

    def restore_from_backup(
        self, name: str, parcel: bytes, *, accept_loss: bool = False
    ) -> api.Acknowledgement:
        path, query = api_path("restored", name), {"accept_loss": "true" if accept_loss else None}
        return self._ask(api.Acknowledgement, HttpRequest("PUT", path, LONG_TIMEOUT_S, parcel, query))

    def keep_versions(self, name: str, count: int) -> None:
        content = msgspec.json.encode({"kept_versions": count})
        self._transport.send(
            HttpRequest("PUT", api_path("deployments", name, "history"), SOLVE_TIMEOUT_S, content)
        )

    def pause(self, name: str) -> None:
        self._do("POST", "deployments", name, "pause")

    def resume(self, name: str) -> None:
        self._do("POST", "deployments", name, "resume")

    def versions(self, name: str) -> list[api.Version]:
        return self._get(list[api.Version], "deployments", name, "versions")

    def rollouts(self, name: str) -> list[api.Rollout]:
        """Return the waves of switches of a deployment's latest versions, oldest first."""
        request = HttpRequest("GET", api_path("rollouts"), READ_TIMEOUT_S, query={"deployment": name})
        return self._ask(list[api.Rollout], request)

    def version_before(self, name: str, number: int) -> int:
        """Return what an undo of a version restores: the last before it that served, or was a Write."""
        earlier = [each for each in self.versions(name) if each.number < number]
        if served := [each.number for each in earlier if each.has_served or each.is_a_write]:
            return served[-1]
        if not earlier:
            raise NotFoundError(f"{name} has no earlier version.")
        if earlier[0].number > 1:
            raise NotFoundError(
                f"{name} keeps no earlier version that has served. Name the one to go back to."
            )
        return earlier[-1].number

    def routes(self, name: str) -> api.Routes:
        return self._get(api.Routes, "deployments", name, "routes")

    def explain(self, name: str, *, version: int | None = None) -> api.Explanation:
        path = api_path("deployments", name, "explanation")
        return self._ask(
            api.Explanation, HttpRequest("GET", path, READ_TIMEOUT_S, query={"version": version})
        )

    def verdicts(self, name: str) -> api.Verdicts:
        return self._get(api.Verdicts, "deployments", name, "verdicts")

    def graph(self, name: str) -> api.Graph:
        return self._get(api.Graph, "deployments", name, "graph", timeout_s=SOLVE_TIMEOUT_S)

    def counters(self, name: str, *, with_rows: bool = False) -> api.Counters:
        path, query = api_path("deployments", name, "counters"), {"with_rows": with_rows or None}
        return self._ask(api.Counters, HttpRequest("GET", path, SOLVE_TIMEOUT_S, query=query))

    def capture_own(self, name: str, wanted: api.OwnCaptureRequest) -> api.OwnCapture:
        return self._tell(api.OwnCapture, "POST", wanted, "deployments", name, "captures")

    def quotas(self) -> list[api.Quota]:
        return self._get(list[api.Quota], "quotas")

    def registers(self, name: str) -> list[api.Register]:
        """Return every register whole, with as many requests as that takes."""

        def ask(**query: str | int) -> list[api.Register]:
            path = api_path("deployments", name, "registers")
            return self._ask(list[api.Register], HttpRequest("GET", path, SOLVE_TIMEOUT_S, query=query))

        registers = []
        for part in ask():
            cells = dict(part.cells)
            while part.next_index is not None:
                [part] = ask(register=part.name, start=part.next_index)
                cells.update(part.cells)
            registers.append(part.model_copy(update={"cells": cells}))
        return registers

    def trace(self, name: str, packet: api.TraceRequest, *, version: int | None = None) -> api.Trace:
        """Trace a packet through the serving version, or through a `version` that waits to serve."""
        content, path = (
            packet.model_dump_json(exclude_unset=True).encode(),
            api_path("deployments", name, "trace"),
        )
        return self._ask(api.Trace, HttpRequest("POST", path, SOLVE_TIMEOUT_S, content, {"version": version}))

    def send_packet(self, name: str, packet: api.TraceRequest) -> None:
        """Send one real packet in by a port."""
        content = packet.model_dump_json(exclude_unset=True).encode()
        path = api_path("deployments", name, "packets")
        self._transport.send(HttpRequest("POST", path, SOLVE_TIMEOUT_S, content, may_repeat=False))

    def sample_drops(self, name: str, wanted: api.DropSampleRequest) -> api.DropSamples:
        """Watch the live traffic for a while, and return packets that the program dropped."""
        return self._tell(api.DropSamples, "POST", wanted, "deployments", name, "drop-samples")

    def write(
        self,
        name: str,
        *,
        insert: Sequence[api.Row] = (),
        modify: Sequence[api.Row] = (),
        delete: Sequence[api.Row] = (),
        idempotency_key: str | None = None,
    ) -> api.Written:
        """Change rows, given as in `table_entries`, all or nothing. It returns once the change is live."""
        body = msgspec.json.encode({"delete": delete, "insert": insert, "modify": modify})
        path, key = api_path("deployments", name, "entries"), idempotency_key or uuid.uuid4().hex
        return self._ask(api.Written, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body, {}, key))

    def entries(self, name: str, *, table: str | None = None) -> api.Entries:
        path = api_path("deployments", name, "entries")
        return self._ask(api.Entries, HttpRequest("GET", path, SOLVE_TIMEOUT_S, query={"table": table}))

    def stream_entries(
        self, name: str, *, table: str | None = None, const: bool = False
    ) -> tuple[api.Entries, Iterator[api.Row]]:
        """Return `entries` with no rows yet, and the rows as they come. `const` adds const entries."""
        path, query = api_path("deployments", name, "entries"), {"table": table, "const": const or None}
        lines = chain.from_iterable(
            self._transport.lines(HttpRequest("GET", path, SOLVE_TIMEOUT_S, query=query))
        )
        head = api.Entries.model_validate_json(next(lines) + b"]}")
        return head, (msgspec.json.decode(line.removesuffix(b",")) for line in lines if line != b"]}")

    def tables(self, name: str) -> list[api.TableSummary]:
        return self._get(list[api.TableSummary], "deployments", name, "tables", timeout_s=SOLVE_TIMEOUT_S)


def _allowing_stale_counts(*parts: str) -> HttpRequest:
    return HttpRequest("GET", api_path(*parts), READ_TIMEOUT_S, query={"allow_stale": "true"})
