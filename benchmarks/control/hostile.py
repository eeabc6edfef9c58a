"""A tenant that does the most harm that the default quotas allow, while `main_job` times the others."""

import itertools
import json
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

from tasuki import api, p4
from tasuki.client import Client
from tasuki.errors import TasukiError
from tests.support.programs import samples

TENANT = "hostile"
FIRST_VNI = 15_000_000
THREADS = 8
MOST_PORTS = 45
RANGE_ROWS = 8000
RANGE_KEYS = 5

Attack = Callable[[Client, list[str], int, int], object]
"""Makes one request. It is given the racks to use, the number of its thread, and that of the round."""


def flood(client: Client, racks: list[str], thread: int, round_: int) -> object:
    """Edit a deployment of eight copies, such that each edit reprograms."""
    program = samples.running(p4.Assign(samples.OUT, p4.Const(round_)))
    return client.apply(f"flood{thread}", _document(program, racks[:2], FIRST_VNI + 10 * thread, copies=8))


def dry_runs(client: Client, racks: list[str], _thread: int, _round: int) -> object:
    """Have a full mesh of many ports placed."""
    return client.plan("plan", _document(samples.running(), racks, FIRST_VNI))


def ports(client: Client, racks: list[str], _thread: int, round_: int) -> object:
    """Roll out a full mesh of many ports, again and again."""
    program = samples.running(p4.Assign(samples.OUT, p4.Const(round_)))
    return client.wait_until_live("mesh", client.apply("mesh", _document(program, racks, FIRST_VNI)).version)


def ranges(client: Client, racks: list[str], _thread: int, round_: int) -> object:
    """Roll out thousands of rows whose ranges each lie across two words."""
    widths = {"head": 60}
    for number in range(RANGE_KEYS):
        widths |= {f"k{number}": 8, f"gap{number}": 56}
    keys = tuple(p4.Key(f"k{n}", p4.Field("wide", f"k{n}"), "range") for n in range(RANGE_KEYS))
    action = p4.Action("mark", (p4.Parameter("value", 8),), (p4.Assign(samples.OUT, p4.Param(0)),))
    table = p4.Table("ranges", keys, (action,), p4.Call("mark", (0,)), None, max_size=2 * RANGE_ROWS)
    program = samples.program([table])
    start = p4.ParserState("start", (p4.Extract("h"), p4.Extract("wide")))
    program = replace(
        program,
        headers={**program.headers, "wide": samples.header("wide", **widths, tail=4)},
        parser=p4.Parser("start", {"start": start}),
        deparser=("h", "wide"),
    )
    rows = []
    for row in range(RANGE_ROWS):
        match = {f"k{n}": [1 + row // 8**n % 8, 254] for n in range(RANGE_KEYS)}
        does = {"action_name": "mark", "action_params": {"value": round_ % 256}}
        rows.append({"table": "ranges", "match": match, "priority": row + 1, **does})
    body = _document(program, racks[:2], FIRST_VNI, copies=4, entries={"table_entries": rows})
    return client.wait_until_live("ranges", client.apply("ranges", body).version)


ATTACKS: dict[str, tuple[Attack, int]] = {
    "flood": (flood, THREADS),
    "dry-runs": (dry_runs, THREADS),
    "ports": (ports, 1),
    "ranges": (ranges, 1),
}
"""Each with its number of threads."""


@contextmanager
def attacking(operator: Client, name: str) -> Iterator[Counter[str]]:
    """Attack until the block ends, and then clear up. Gives the answers so far, counted by their kind."""
    attack, threads = ATTACKS[name]
    vnis = [api.VniRange(first=FIRST_VNI, last=FIRST_VNI + 1000)]
    token = operator.put_tenant(TENANT, api.TenantRequest(vnis=vnis)).token
    endpoints = [endpoint.name for endpoint in operator.endpoints()]
    racks = endpoints[:: max(1, len(endpoints) // MOST_PORTS)][:MOST_PORTS]
    has_ended, answers = threading.Event(), Counter[str]()

    def repeat(thread: int) -> None:
        with Client(operator.urls, token, authority=operator.authority) as client:
            for round_ in itertools.takewhile(lambda _: not has_ended.is_set(), itertools.count()):
                try:
                    attack(client, racks, thread, round_)
                    answers["done"] += 1
                except TasukiError as error:
                    answers[type(error).__name__] += 1

    with ThreadPoolExecutor(threads) as pool:
        attackers = [pool.submit(repeat, thread) for thread in range(threads)]
        try:
            yield answers
        finally:
            has_ended.set()
    for attacker in attackers:
        attacker.result()
    for deployment in operator.deployments():
        if deployment.tenant == TENANT:
            operator.delete(deployment.name)


def _document(program: p4.Program, racks: list[str], first_vni: int, **more: object) -> bytes:
    """Put a port on each rack, and a trickle of demand between every two."""
    at_racks = [{"port": n, "endpoint": rack, "vni": first_vni + n} for n, rack in enumerate(racks)]
    pairs = itertools.permutations(range(len(racks)), 2)
    demand = [{"from": a, "to": b, "pps": 0.01, "packet_bytes": 64} for a, b in pairs]
    code = json.loads(p4.dump_program(program))
    return json.dumps({"program": code, "ports": at_racks, "demand": demand, **more}).encode()
