"""Small fabrics with domains and machines, and programs with several registers in several segments."""

import random
from collections.abc import Mapping
from dataclasses import replace

from tasuki.fabric import Endpoint, Fabric
from tasuki.forwarding import Register
from tasuki.rollout import Build
from tests.simulator import tenants

SETTING = tenants.Setting(blocks=(2, 6), copies=(2, 2, 2, 2, 2, 1), names="ab")
MOST_REGISTERS_IN_A_SEGMENT = 2


def draw_fabric(rng: random.Random) -> Fabric:
    """It has three or four machines. Each rack's switches are on two machines."""
    fabric = tenants.draw_fabric(rng, SETTING, sizes=(6, 9))
    names = sorted(fabric.switches)
    machine_count = rng.choice((3, 3, 4))
    domain_count = rng.randint(machine_count, len(names))
    domain_of = {name: at % domain_count for at, name in enumerate(names)}
    machine_of = {name: domain % machine_count for name, domain in domain_of.items()}
    switches = {name: replace(each, domain=f"d{domain_of[name]}") for name, each in fabric.switches.items()}
    endpoints = {}
    for name, endpoint in fabric.endpoints.items():
        first = endpoint.switches[0]
        second = rng.choice([each for each in names if machine_of[each] != machine_of[first]])
        endpoints[name], machine_of[name] = Endpoint(name, (first, second)), machine_of[first]
    fabric = replace(fabric, switches=switches, endpoints=endpoints)
    return fabric.on_machines({name: f"m{machine}" for name, machine in machine_of.items()})


def groups(group_of: Mapping[str, str]) -> list[frozenset[str]]:
    """Returns the nodes of each domain or machine."""
    names = sorted(set(group_of.values()))
    return [frozenset(node for node in group_of if group_of[node] == name) for name in names]


def first_build(rng: random.Random, fabric: Fabric, deployment: str, name: str) -> Build:
    registers = [Register(f"{deployment}:r{i}", f"r{i}", 32, 8) for i in range(rng.choice((1, 1, 2, 2, 3)))]
    return _regrouped(rng, deployment, tenants.first_build(rng, fabric, deployment, name, SETTING), registers)


def edited(rng: random.Random, fabric: Fabric, deployment: str, build: Build) -> Build:
    """One edit in four is a new split, which deals the same registers to other segments."""
    if rng.random() < 0.25:
        return _regrouped(rng, deployment, build, list(build.registers))
    return tenants.edited(rng, fabric, deployment, build, SETTING)


def _regrouped(rng: random.Random, deployment: str, build: Build, registers: list[Register]) -> Build:
    count = rng.randint(-(-len(registers) // MOST_REGISTERS_IN_A_SEGMENT), 3)
    places = rng.sample(list(range(count)) * MOST_REGISTERS_IN_A_SEGMENT, len(registers))
    groups = [
        tuple(r for r, place in zip(registers, places, strict=True) if place == i) for i in range(count)
    ]
    segments = tuple(tenants.draw_segment(rng, deployment, group, SETTING) for group in groups)
    return tenants.build_of(rng, replace(build.chain, segments=segments), [None] * count)
