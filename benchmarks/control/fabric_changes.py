"""Makes one change of each kind to a running cluster's fabric, and times it.

    python -m benchmarks.control.fabric_changes --state DIR [--switches 8]

Deploy a workload first, and keep its traffic running: `tasuki traffic` says whether any packet was lost. The
switches and links that are taken away are those with the most deployments and the most load.
"""

import argparse
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

from tasuki import api
from tasuki.client import Client
from tasuki.fabric import Endpoint, Fabric, Link, dump_fabric, load_fabric


def with_twins(fabric: Fabric, names: list[str]) -> Fabric:
    """Give each of these switches a twin with the same links, and hang a new rack off two of them."""
    switches, links = dict(fabric.switches), list(fabric.links)
    for name in names:
        twin = f"{name}-twin"
        switches[twin] = replace(fabric.switches[name], name=twin)
        neighbours = (other for other in fabric.neighbours[name] if other in fabric.switches)
        links += [Link(twin, other, fabric.capacity_mbps[name, other]) for other in neighbours]
    rack = Endpoint("new-rack", tuple(f"{name}-twin" for name in names[:2]))
    return replace(
        fabric, switches=switches, links=tuple(links), endpoints={**fabric.endpoints, rack.name: rack}
    )


def without(fabric: Fabric, names: list[str]) -> Fabric:
    switches = {name: switch for name, switch in fabric.switches.items() if name not in names}
    links = tuple(link for link in fabric.links if link.a in switches and link.b in switches)
    return replace(fabric, switches=switches, links=links)


def with_larger_model(fabric: Fabric, names: list[str]) -> Fabric:
    switches = dict(fabric.switches)
    for name in names:
        model = switches[name].model
        larger = replace(model, name=f"{model.name}-large", stages=model.stages + 4)
        switches[name] = replace(switches[name], model=larger)
    return replace(fabric, switches=switches)


def with_slow_links(fabric: Fabric, loads: list[api.LinkLoad]) -> Fabric:
    """Give these links half the speed that their load needs, and all of them a larger MTU."""
    speeds = {frozenset((load.a, load.b)): load.reserved_mbps / 2 for load in loads}
    links = tuple(
        replace(link, mbps=speeds.get(frozenset((link.a, link.b)), link.mbps)) for link in fabric.links
    )
    return replace(fabric, links=links, mtu_bytes=fabric.mtu_bytes + 100)


def busiest_switches(client: Client, fabric: Fabric, count: int) -> list[str]:
    uplinks = {switch for endpoint in fabric.endpoints.values() for switch in endpoint.switches}
    inner = [switch for switch in client.switches() if switch.name not in uplinks]
    return [switch.name for switch in sorted(inner, key=lambda each: -len(each.deployments))[:count]]


def busiest_links(client: Client, count: int) -> list[api.LinkLoad]:
    return sorted(client.fabric_status().loads, key=lambda load: -load.reserved_mbps)[:count]


@contextmanager
def timed(what: str, client: Client, state: Path) -> Iterator[None]:
    """Print how long the block took, the longest that the API was away, and what was dropped meanwhile."""
    has_ended, longest_s = threading.Event(), [0.0]

    def poll() -> None:
        with Client.from_state(state) as poller:
            while not has_ended.wait(0.05):
                asked_s = time.monotonic()
                poller.caller()
                longest_s[0] = max(longest_s[0], time.monotonic() - asked_s)

    before, began_s = _losses(client), time.monotonic()
    (polling := threading.Thread(target=poll)).start()
    try:
        yield
    finally:
        has_ended.set()
        polling.join()
    took_s, lost = time.monotonic() - began_s, dict(_losses(client) - before)
    print(
        f"{what}: {took_s:.1f} s in all, API away for {longest_s[0]:.1f} s, lost {lost or 'nothing'}",
        flush=True,
    )


def _losses(client: Client) -> Counter[str]:
    lost = Counter(registers=sum(deployment.register_losses for deployment in client.deployments()))
    for drops in client.drops():
        if drops.reason != "program":
            lost[drops.reason] += drops.packets
    return lost


def apply(client: Client, wanted: Fabric) -> None:
    began_s = time.monotonic()
    plan = client.apply_fabric(dump_fabric(wanted))
    print(f"  {plan.summary}. Tried in {time.monotonic() - began_s:.1f} s, and {len(plan.moved)} move.")
    if blocked := client.wait_for_fabric().blocked:
        raise SystemExit(blocked[0].message)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--state", type=Path, required=True)
    parser.add_argument(
        "--switches", type=int, default=8, help="how many switches or links each change takes"
    )
    options = parser.parse_args()
    count = options.switches
    with Client.from_state(options.state) as client:
        fabric = load_fabric(client.fabric().model_dump_json().encode())
        steps: dict[str, Callable[[Fabric], Fabric]] = {
            "add": lambda now: with_twins(now, busiest_switches(client, now, count)),
            "retire": lambda now: without(now, busiest_switches(client, now, count)),
            "slow": lambda now: with_slow_links(now, busiest_links(client, count)),
            "remodel": lambda now: with_larger_model(now, busiest_switches(client, now, 8 * count)),
        }
        measure = partial(timed, client=client, state=options.state)
        for what, change in steps.items():
            fabric = change(fabric)
            with measure(what):
                apply(client, fabric)
        links = [api.LinkEnds(a=load.a, b=load.b) for load in busiest_links(client, count)]
        with measure("drain links"):
            client.drain("links", api.MaintenanceRequest(links=links))
            print(f"  They are {client.wait_until_drained('links').state}.")
        client.undrain("links")


if __name__ == "__main__":
    main()
