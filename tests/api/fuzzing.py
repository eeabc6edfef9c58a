"""Damages well-formed requests at every level, from one value of a program to the bytes of HTTP itself.

An answer must come, must not be a 5xx, and must be a problem document if it is an error. A request may
leave a line in the audit trail only if it was answered as a success, and the bystander must never change.
"""

import http.client
import json
import socket
from collections import Counter
from dataclasses import dataclass, replace
from random import Random
from urllib.parse import quote, urlsplit

from tasuki import api
from tests.support.cluster import RACKS, Rig, body, deployment
from tests.support.programs import samples
from tests.support.programs.mutation import Mutator

ANSWER_TIMEOUT_S = 120
REQUESTS_BETWEEN_CHECKS = 100

_WORDS = (
    "", ".", "..", "-1", "0", "1e9", "9" * 5000, "null", "true", "%", "%00", "%ff%fe", "%2F",
    "a/b", "a b", "é",
    "\u202e", "{name}", "*", "x" * 3000, "a@b", "a:b", "operator", "bystander.x", "\r\nX: y",
)  # fmt: skip
_HEADERS = (
    "Authorization",
    "Idempotency-Key",
    "Content-Type",
    "Content-Length",
    "Transfer-Encoding",
    "Host",
    "Upgrade",
)
_METHODS = ("GET", "PUT", "POST", "DELETE", "PATCH", "OPTIONS", "TRACE")


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    content: bytes = b""
    headers: tuple[tuple[str, str], ...] = ()

    def as_bytes(self, token: str) -> bytes:
        usual = {"Host": "x", "Authorization": f"Bearer {token}", "Content-Length": str(len(self.content))}
        lines = (f"{name}: {value}\r\n" for name, value in (usual | dict(self.headers)).items())
        return f"{self.method} {self.path} HTTP/1.1\r\n{''.join(lines)}\r\n".encode() + self.content

    @property
    def changes_state(self) -> bool:
        reading = (
            urlsplit(self.path).path.endswith(("/plan", "/trace", "/captures", "/packets", "/drop-samples"))
            and self.method == "POST"
        )
        return self.method != "GET" and not reading


def _well_formed(vni: int) -> list[Request]:
    one, drain = "/v1/deployments/fuzzed", json.dumps({"switches": [], "allow_drops": False}).encode()
    tenant = {"vnis": [{"first": 5, "last": 6}], "endpoints": list(RACKS), "most_deployments": 2}
    capture = {"node": RACKS[0], "neighbour": "pod0-leaf0", "duration_s": 0.001, "most_packets": 1}
    reads = ("", "/versions", "/drift", "/routes", "/explanation", "/graph", "/counters", "/registers")
    listings = (
        "deployments",
        "switches/pod0-agg0",
        f"endpoints/{RACKS[0]}",
        "maintenance/m",
        "drops",
        "tenants",
    )
    return [
        *[Request("PUT", one + "?base_version=0", body(vni), (("Idempotency-Key", "k"),))] * 2,
        *[Request("PUT", one, json.dumps(deployment(vni, name="fuzzed", max_hops=9, copies=2)).encode())] * 8,
        *[Request("POST", f"{one}/plan", body(vni))] * 3,
        *[Request("POST", f"{one}/trace", json.dumps({"port": 1, "frame": samples.frame().hex()}).encode())]
        * 2,
        Request("POST", f"{one}/packets", json.dumps({"port": 1, "frame": samples.frame().hex()}).encode()),
        Request("POST", f"{one}/drop-samples", json.dumps({"duration_s": 0.001}).encode()),
        *(Request("POST", f"{one}/{verb}") for verb in ("pause", "resume", "versions/1/restore")),
        *(Request("GET", one + read) for read in reads),
        *(Request("GET", f"/v1/{listing}") for listing in listings),
        *[Request("GET", "/v1/events?deployment=fuzzed&after=1&limit=5&audited=true")] * 2,
        Request("GET", "/metrics?local=true"),
        *[Request("PUT", "/v1/maintenance/m", drain), Request("POST", "/v1/maintenance/m/plan", drain)] * 2,
        *[Request("PUT", "/v1/tenants/other", json.dumps(tenant).encode())] * 2,
        Request("POST", "/v1/captures", json.dumps(capture).encode()),
        *(Request("DELETE", path) for path in ("/v1/maintenance/m", "/v1/tenants/other")),
    ]


class Fuzzer:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.statuses: Counter[int | str] = Counter()
        self.failures: list[str] = []
        self._rig, self._random = rig, Random(seed)
        self._address = urlsplit(rig.leader)
        self._requests = _well_formed(vni := rig.vni())
        self._mutators = {each.content: Mutator(each.content) for each in self._requests if each.content}
        self._tokens = (rig.cluster.token, rig.cluster.token, rig.add_tenant("fuzzer", vni + 5))
        self._bystander = rig.deploy("bystander", rig.vni())
        rig.deploy("fuzzed", vni)

    def run(self, count: int) -> None:
        for done in range(0, count, REQUESTS_BETWEEN_CHECKS):
            since = self._rig.client.events(limit=1)[-1].serial
            allowed = sum(self._try_one() for _ in range(min(REQUESTS_BETWEEN_CHECKS, count - done)))
            changes = self._rig.client.events(after=since, audited=True)
            if len(changes) > allowed:
                self.failures.append(f"{allowed} successes made these changes: {changes}")
            now = self._rig.client.deployment("bystander")
            if (now.version, now.state) != (self._bystander.version, "live"):
                self.failures.append(f"the bystander changed: {now}")

    def _try_one(self) -> bool:
        """Says whether the request was allowed to change something."""
        random = self._random
        request = self._damaged(random.choice(self._requests))
        data = request.as_bytes(random.choice(self._tokens))
        if garbled := random.random() < 0.1:
            at = random.randrange(data.index(b"\r\n\r\n") + 4)
            data = data[:at] + random.randbytes(random.randrange(3)) + data[at + random.randrange(3) :]
        whole = not garbled and not {"Content-Length", "Transfer-Encoding"} & dict(request.headers).keys()
        status, fault = self._exchange(data, whole=whole and b"\r\nX: y" not in data)
        self.statuses[status] += 1
        if fault:
            self.failures.append(f"{fault}: {data[:300]!r} ... {len(data)} bytes")
        return request.changes_state and status in (200, 201, 202, 204, "hung up")

    def _damaged(self, request: Request) -> Request:
        random, word = self._random, self._random.choice(_WORDS)
        if request.content and random.random() < 0.8:
            return replace(request, content=self._mutators[request.content].draw(random))
        match random.randrange(6):
            case 0:
                return replace(request, method=random.choice(_METHODS))
            case 1:
                return replace(request, headers=((random.choice(_HEADERS), word),))
            case 2:
                return replace(request, content=random.choice((b"[" * 100_000, b"NaN", random.randbytes(9))))
            case 3 if "=" in request.path:
                parts = request.path.split("=")
                at = random.randrange(1, len(parts))
                parts[at] = quote(word, safe="%") + "".join(parts[at].partition("&")[1:])
                return replace(request, path="=".join(parts))
        parts = request.path.split("/")
        parts[random.randrange(min(3, len(parts) - 1), len(parts))] = quote(word, safe="%/")
        return replace(request, path="/".join(parts))

    def _exchange(self, data: bytes, *, whole: bool) -> tuple[int | str, str | None]:
        """A request that may be incomplete is ended by hanging up, and then no answer is owed."""
        with socket.create_connection((self._address.hostname, self._address.port), ANSWER_TIMEOUT_S) as link:
            answer = http.client.HTTPResponse(link)
            try:
                link.sendall(data)
                link.settimeout(ANSWER_TIMEOUT_S if whole else 0.05)
                answer.begin()
                content = answer.read()
            except (OSError, http.client.HTTPException) as error:
                return "hung up", f"no answer ({error!r})" if whole else None
        if answer.status >= 500:
            return answer.status, content.decode()
        if answer.status >= 400 and answer.getheader("Content-Type") != api.PROBLEM_MEDIA_TYPE:
            return answer.status, "not a problem document"
        return answer.status, None
