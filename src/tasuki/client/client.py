"""One method for each request of the API. Errors are those of `tasuki.errors`, and `api.RefusedError`."""

import contextlib
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import quote

import msgspec
import pydantic

from tasuki import api
from tasuki.client.chunks import as_stored, with_chunks_named
from tasuki.client.transport import HttpRequest, Transport
from tasuki.digests import digest
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.p4 import require_within_limits
from tasuki.p4.limits import LARGE_ROWS_BYTES

READ_TIMEOUT_S = 5.0
SOLVE_TIMEOUT_S = 180.0
_LONG_TIMEOUT_S = 3600.0
PATIENCE_S = 15.0
"""For how long to try again: longer than it takes to elect a new leader."""
POLL_S = 0.05
_GUARD_POLL_S = 0.25

Answer = TypeVar("Answer")


class _ClusterFile(pydantic.BaseModel):
    api: list[str]
    token: str
    authority: Path | None = None


class Client:
    """A client of the HTTP API.

    The token is sent only to `urls`. For https, `authority` is the certificate authority to trust.

    By plain http on this machine, the token goes only to our own user, to root, or to one of `users`.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        authority: Path | None = None,
        patience_s: float = PATIENCE_S,
        users: Sequence[int] = (),
    ) -> None:
        self.users = tuple(users)
        self.urls, self.token, self.authority = tuple(urls), token.strip(), authority
        self._transport = Transport(urls, token, authority, patience_s, self.users)

    @classmethod
    def from_state(cls, folder: Path, *, token: str | None = None, patience_s: float = PATIENCE_S) -> Self:
        """For the cluster that is up in a state folder: as the operator, unless another token is given."""
        try:
            cluster = _ClusterFile.model_validate_json((folder / "cluster.json").read_bytes())
        except (FileNotFoundError, pydantic.ValidationError):
            raise NotFoundError(f"No cluster is up in {folder}. Start one with `tasuki up`.") from None
        owner = folder.stat().st_uid
        return cls(
            cluster.api,
            token or cluster.token,
            authority=cluster.authority,
            patience_s=patience_s,
            users=[owner],
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.close()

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
        whole = HttpRequest("PUT", _path("deployments", name), SOLVE_TIMEOUT_S, body, query, key)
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
        path = _path("deployments", name, "versions", str(version))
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
            _path("deployments", name, "versions", str(version), "restore"),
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
        path = _path("deployments", name, "plan")
        return self._send_deployment(api.Plan, name, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body, query))

    def explain_document(self, name: str, body: bytes) -> api.Explanation:
        """Explain a deployment that has not been submitted."""
        path = _path("deployments", name, "plan", "explanation")
        return self._ask(api.Explanation, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body))

    def trace_document(self, name: str, body: bytes, packet: api.TraceRequest) -> api.Trace:
        """Trace a packet through a deployment that has not been submitted."""
        path = _path("deployments", name, "plan", "trace")
        query = {"port": str(packet.port), "frame": packet.frame_bytes().hex()}
        return self._ask(api.Trace, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body, query))

    def plan_together(self, bodies: Mapping[str, bytes]) -> list[api.Plan]:
        """Plan each deployment, by its name, as if the earlier ones that fit were live."""
        keys = {name: msgspec.json.decode(body, type=dict[str, msgspec.Raw]) for name, body in bodies.items()}
        content = msgspec.json.encode({"deployments": [{**own, "name": name} for name, own in keys.items()]})
        timeout_s = len(bodies) * SOLVE_TIMEOUT_S
        return self._ask(list[api.Plan], HttpRequest("POST", _path("plans"), timeout_s, content))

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
            _path("deployments", name),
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
            api.Acknowledgement, HttpRequest("POST", _path("deleted", name, "restore"), _LONG_TIMEOUT_S)
        )

    def purge(self, name: str) -> None:
        """Forget a deleted deployment, so that its deletion can no longer be undone."""
        self._do("DELETE", "deleted", name)

    def restore_from_backup(self, name: str, parcel: bytes) -> api.Acknowledgement:
        return self._ask(
            api.Acknowledgement, HttpRequest("PUT", _path("restored", name), _LONG_TIMEOUT_S, parcel)
        )

    def keep_versions(self, name: str, count: int) -> None:
        content = msgspec.json.encode({"kept_versions": count})
        self._transport.send(
            HttpRequest("PUT", _path("deployments", name, "history"), SOLVE_TIMEOUT_S, content)
        )

    def pause(self, name: str) -> None:
        self._do("POST", "deployments", name, "pause")

    def resume(self, name: str) -> None:
        self._do("POST", "deployments", name, "resume")

    def versions(self, name: str) -> list[api.Version]:
        return self._get(list[api.Version], "deployments", name, "versions")

    def rollouts(self, name: str) -> list[api.Rollout]:
        """Return the waves of switches of a deployment's latest versions, oldest first."""
        request = HttpRequest("GET", _path("rollouts"), READ_TIMEOUT_S, query={"deployment": name})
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
        path = _path("deployments", name, "explanation")
        return self._ask(
            api.Explanation, HttpRequest("GET", path, READ_TIMEOUT_S, query={"version": version})
        )

    def verdicts(self, name: str) -> api.Verdicts:
        return self._get(api.Verdicts, "deployments", name, "verdicts")

    def graph(self, name: str) -> api.Graph:
        return self._get(api.Graph, "deployments", name, "graph", timeout_s=SOLVE_TIMEOUT_S)

    def counters(self, name: str, *, with_rows: bool = False) -> api.Counters:
        path, query = _path("deployments", name, "counters"), {"with_rows": with_rows or None}
        return self._ask(api.Counters, HttpRequest("GET", path, SOLVE_TIMEOUT_S, query=query))

    def capture_own(self, name: str, wanted: api.OwnCaptureRequest) -> api.OwnCapture:
        return self._tell(api.OwnCapture, "POST", wanted, "deployments", name, "captures")

    def quotas(self) -> list[api.Quota]:
        return self._get(list[api.Quota], "quotas")

    def registers(self, name: str) -> list[api.Register]:
        """Return every register whole, with as many requests as that takes."""

        def ask(**query: str | int) -> list[api.Register]:
            path = _path("deployments", name, "registers")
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
            _path("deployments", name, "trace"),
        )
        return self._ask(api.Trace, HttpRequest("POST", path, SOLVE_TIMEOUT_S, content, {"version": version}))

    def send_packet(self, name: str, packet: api.TraceRequest) -> None:
        """Send one real packet in by a port."""
        content = packet.model_dump_json(exclude_unset=True).encode()
        path = _path("deployments", name, "packets")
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
        path, key = _path("deployments", name, "entries"), idempotency_key or uuid.uuid4().hex
        return self._ask(api.Written, HttpRequest("POST", path, SOLVE_TIMEOUT_S, body, {}, key))

    def entries(self, name: str, *, table: str | None = None) -> api.Entries:
        path = _path("deployments", name, "entries")
        return self._ask(api.Entries, HttpRequest("GET", path, SOLVE_TIMEOUT_S, query={"table": table}))

    def stream_entries(
        self, name: str, *, table: str | None = None, const: bool = False
    ) -> tuple[api.Entries, Iterator[api.Row]]:
        """Return `entries` with no rows yet, and the rows as they come. `const` adds const entries."""
        path, query = _path("deployments", name, "entries"), {"table": table, "const": const or None}
        lines = chain.from_iterable(
            self._transport.lines(HttpRequest("GET", path, SOLVE_TIMEOUT_S, query=query))
        )
        head = api.Entries.model_validate_json(next(lines) + b"]}")
        return head, (msgspec.json.decode(line.removesuffix(b",")) for line in lines if line != b"]}")

    def tables(self, name: str) -> list[api.TableSummary]:
        return self._get(list[api.TableSummary], "deployments", name, "tables", timeout_s=SOLVE_TIMEOUT_S)

    def drain(self, name: str, wanted: api.MaintenanceRequest) -> api.Maintenance:
        return self._tell(api.Maintenance, "PUT", wanted, "maintenance", name)

    def plan_drain(self, name: str, wanted: api.MaintenanceRequest) -> api.MaintenancePlan:
        return self._tell(api.MaintenancePlan, "POST", wanted, "maintenance", name, "plan")

    def wait_until_drained(
        self,
        name: str,
        *,
        timeout_s: float = 600.0,
        on_progress: Callable[[api.Maintenance], object] = lambda _: None,
    ) -> api.Maintenance:
        """Until it is ready, or blocked."""
        deadline_s = time.monotonic() + timeout_s
        request = HttpRequest("GET", _path("maintenance", name), READ_TIMEOUT_S, query={"wait": "true"})
        answers = chain([self.maintenance(name)], self._watch(api.Maintenance, request))
        while (maintenance := next(answers)).state == "draining":
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"After {timeout_s:.0f} s, {name} is still draining. It goes on.")
            on_progress(maintenance)
        return maintenance

    def undrain(self, name: str) -> None:
        self._do("DELETE", "maintenance", name)

    def maintenance(self, name: str) -> api.Maintenance:
        return self._get(api.Maintenance, "maintenance", name)

    def all_maintenance(self) -> list[api.Maintenance]:
        return self._get(list[api.Maintenance], "maintenance")

    def fabric(self) -> api.Fabric:
        return self._get(api.Fabric, "fabric")

    def fabric_status(self) -> api.FabricStatus:
        return self._get(api.FabricStatus, "fabric", "status")

    def plan_fabric(self, body: bytes) -> api.FabricPlan:
        """`body` is a whole fabric file, as JSON or YAML."""
        return self._ask(api.FabricPlan, HttpRequest("POST", _path("fabric", "plan"), SOLVE_TIMEOUT_S, body))

    def apply_fabric(self, body: bytes) -> api.FabricPlan:
        """Begin a change of the fabric. It returns once the change is durable, before it is done."""
        return self._ask(api.FabricPlan, HttpRequest("PUT", _path("fabric"), SOLVE_TIMEOUT_S, body))

    def fabric_change(self) -> api.FabricChange:
        return self._get(api.FabricChange, "fabric", "change")

    def wait_for_fabric(
        self, *, timeout_s: float = 1800.0, on_progress: Callable[[api.FabricChange], object] = lambda _: None
    ) -> api.FabricChange:
        """Until the change is done, or blocked."""
        deadline_s = time.monotonic() + timeout_s
        while (change := self.fabric_change()).state != "done" and not change.blocked:
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"After {timeout_s:.0f} s the change still waits for {change.waiting_for}. It goes on."
                )
            on_progress(change)
            time.sleep(POLL_S)
        return change

    def machines(self) -> list[api.Machine]:
        return self._get(list[api.Machine], "machines")

    def machine(self, name: str) -> api.Machine:
        known = {each.name: each for each in self.machines()}
        if name not in known:
            raise NotFoundError(f"There is no machine named {name}. There are: {', '.join(known)}.")
        return known[name]

    def say_machine_is_off(self, name: str) -> api.Machine:
        return self._ask(api.Machine, HttpRequest("PUT", _path("machines", name, "off"), SOLVE_TIMEOUT_S))

    def wait_until_off(self, name: str, *, timeout_s: float = 300.0) -> api.Machine:
        """Wait until a machine that was declared off is given up, or answers after all."""
        deadline_s = time.monotonic() + timeout_s
        while (machine := self.machine(name)).off_in_s:
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"Machine {name} is given up in {machine.off_in_s:.0f} s.")
            time.sleep(POLL_S)
        return machine

    def move_nodes(self, wanted: api.MoveRequest) -> api.Move:
        return self._tell(api.Move, "PUT", wanted, "fabric", "move")

    def move(self) -> api.Move:
        return self._get(api.Move, "fabric", "move")

    def wait_until_moved(
        self, *, timeout_s: float = 1800.0, on_progress: Callable[[api.Move], object] = lambda _: None
    ) -> api.Move:
        """Wait until every node answers on its new machine, or all remaining nodes are blocked."""
        deadline_s = time.monotonic() + timeout_s
        while (move := self.move()).waiting_for and not move.blocked:
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"The move still waits for {move.waiting_for}. It goes on.")
            on_progress(move)
            time.sleep(POLL_S)
        return move

    def cancel_move(self) -> None:
        self._do("DELETE", "fabric", "move")

    def switch(self, name: str) -> api.SwitchDetail:
        return self._get(api.SwitchDetail, "switches", name)

    def switches(self) -> list[api.Switch]:
        return self._get(list[api.Switch], "switches")

    def capacity(self) -> api.Capacity:
        return self._get(api.Capacity, "capacity", timeout_s=SOLVE_TIMEOUT_S)

    def endpoint(self, name: str) -> api.Endpoint:
        return self._get(api.Endpoint, "endpoints", name)

    def endpoints(self) -> list[api.Endpoint]:
        return self._get(list[api.Endpoint], "endpoints")

    def capture(self, wanted: api.CaptureRequest) -> list[api.CapturedPacket]:
        return self._tell(list[api.CapturedPacket], "POST", wanted, "captures")

    def cluster(self) -> api.Cluster:
        return self._get(api.Cluster, "cluster")

    def caller(self) -> api.Caller:
        return self._get(api.Caller, "caller")

    def page_link(self) -> str:
        """Return an address that signs one browser tab in to the web page, within ten minutes."""
        asked = HttpRequest("POST", _path("caller", "sign-in-code"), READ_TIMEOUT_S)
        code = self._ask(api.SignInCode, asked).code
        return f"{self._transport.leader}/#code={code}"

    def events(
        self,
        *,
        deployment: str | None = None,
        after: int = 0,
        limit: int = 200,
        audited: bool = False,
        since_s: float | None = None,
        until_s: float | None = None,
        kinds: Sequence[str] = (),
        severity: api.Severity | None = None,
        folded: bool = False,
    ) -> list[api.Event]:
        query: Mapping[str, str | float | Sequence[str] | None] = {
            "deployment": deployment,
            "after": after,
            "limit": limit,
            "audited": audited,
            "since_s": since_s,
            "until_s": until_s,
            "kind": kinds,
            "severity": severity,
            "folded": folded,
        }
        return self._ask(list[api.Event], HttpRequest("GET", _path("events"), READ_TIMEOUT_S, query=query))

    def drops(self) -> list[api.Drops]:
        return self._get(list[api.Drops], "drops")

    def refusals(self) -> list[api.Refusal]:
        return self._get(list[api.Refusal], "refusals")

    def metrics(self) -> str:
        return self._transport.send(HttpRequest("GET", "/metrics", READ_TIMEOUT_S)).decode()

    def stop_cluster(self, *, lease_s: int | None = None) -> None:
        """End all traffic, and save every counter and register.

        Raises ConflictError if any could not be saved. With a lease, traffic starts again by itself.
        """
        query = {"lease_s": lease_s}
        self._transport.send(HttpRequest("POST", _path("cluster", "stop"), _LONG_TIMEOUT_S, query=query))

    def start_cluster(self) -> None:
        self._do("POST", "cluster", "start")

    def store_registers(self) -> list[str]:
        """Copy every register into the store, and name the deployments for which that failed."""
        return self._ask(list[str], HttpRequest("POST", _path("cluster", "registers"), SOLVE_TIMEOUT_S))

    def tenants(self) -> list[api.Tenant]:
        return self._get(list[api.Tenant], "tenants")

    def put_tenant(self, name: str, wanted: api.TenantRequest) -> api.NewTenant:
        return self._tell(api.NewTenant, "PUT", wanted, "tenants", name)

    def change_tenant(self, name: str, wanted: api.TenantRequest) -> api.Tenant:
        """Change the rights that `wanted` was given. The other rights, and the token, stay as they are."""
        return self._tell(api.Tenant, "PATCH", wanted, "tenants", name)

    def rotate_token(self, tenant: str) -> api.NewTenant:
        """Give a tenant a new token, and end its old one. Its rights stay as they are."""
        return self.put_tenant(tenant, api.TenantRequest())

    def remove_tenant(self, name: str) -> None:
        self._do("DELETE", "tenants", name)

    def tokens(self) -> list[api.Token]:
        return self._get(list[api.Token], "tokens")

    def add_token(self, name: str, wanted: api.TokenRequest, *, tenant: str | None = None) -> api.NewToken:
        """Make a named token of one's own, or as the operator for a `tenant`."""
        content = wanted.model_dump_json().encode()
        request = HttpRequest("PUT", _path("tokens", name), SOLVE_TIMEOUT_S, content, {"tenant": tenant})
        return self._ask(api.NewToken, request)

    def remove_token(self, name: str, *, tenant: str | None = None) -> None:
        self._transport.send(
            HttpRequest("DELETE", _path("tokens", name), SOLVE_TIMEOUT_S, query={"tenant": tenant})
        )

    def _get(self, kind: type[Answer], *parts: str, timeout_s: float = READ_TIMEOUT_S) -> Answer:
        return self._ask(kind, HttpRequest("GET", _path(*parts), timeout_s))

    def _watch(self, kind: type[Answer], request: HttpRequest) -> Iterator[Answer]:
        """Repeat a request that the server holds back until it has news. Quick answers are spaced out."""
        while True:
            asked_s = time.monotonic()
            yield self._ask(kind, request)
            time.sleep(max(0.0, asked_s + POLL_S - time.monotonic()))

    def _do(self, method: str, *parts: str) -> None:
        self._transport.send(HttpRequest(method, _path(*parts), SOLVE_TIMEOUT_S))

    def _tell(self, kind: type[Answer], method: str, body: api.Document, *parts: str) -> Answer:
        content = body.model_dump_json(exclude_unset=True).encode()
        return self._ask(kind, HttpRequest(method, _path(*parts), SOLVE_TIMEOUT_S, content))

    def _ask(self, kind: type[Answer], request: HttpRequest) -> Answer:
        return pydantic.TypeAdapter(kind).validate_json(self._transport.send(request))


def _allowing_stale_counts(*parts: str) -> HttpRequest:
    return HttpRequest("GET", _path(*parts), READ_TIMEOUT_S, query={"allow_stale": "true"})


def _path(*parts: str) -> str:
    """Dots are quoted too, so that no name can step out of its folder."""
    return "/v1/" + "/".join(quote(part, safe="").replace(".", "%2E") for part in parts)
