"""A line of stock switches, each with a linked program and the rows that take tenants' chains along it."""

import json
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random

from tasuki import p4, stock
from tasuki.split import ALL_PASSES
from tests.support.chains import loaded, split_at_random
from tests.support.simple_switch import Packets, interpret, run_program

Chain = Sequence[tuple[p4.Program, p4.Entries]]
PORT_MASK = 511
EXAMPLES = Path(__file__).parents[2] / "examples"


@dataclass(frozen=True)
class Switch:
    linked: stock.Linked
    entries: p4.Entries


Run = Callable[[Switch, Packets], Packets]


def interpreted(switch: Switch, packets: Packets, state: p4.State | None = None) -> Packets:
    """Run the program as it is written out."""
    program = p4.load_segment(p4.dump_program(switch.linked.program))
    interpreter = p4.Interpreter(program, switch.entries, state=state)
    outcomes = [interpreter.process(port, frame) for port, frame in packets]
    return [(each.port, each.frame) for each in outcomes if not each.dropped]


def on_simple_switch(switch: Switch, packets: Packets) -> Packets:
    return run_program(switch.linked.program, switch.entries, packets, {1}, clear_headers=False)


class Line:
    """Segment n of every tenant is on switch n modulo `length`. A tenant's number is its generation.

    Every frame enters and leaves by `wire`, and its tag says which segment it runs next.
    """

    def __init__(self, chains: Sequence[Chain], length: int, ports: Sequence[int], wire: int = 1) -> None:
        self._chains, self._wire = chains, wire
        held = [{} for _ in range(length)]
        for tenant, chain in enumerate(chains):
            for n, (segment, _) in enumerate(chain):
                held[n % length][f"{tenant}/{n}"] = segment
        self._linked = [stock.link(segments) for segments in held]
        self.switches = [Switch(each, self._entries(each, ports)) for each in self._linked]

    def send(self, packets: Sequence[Packets], run: Run = interpreted) -> list[Packets]:
        """Take each tenant's packets to the end of its chain, and return what leaves there, by port."""
        frames = [
            (self._wire, stock.LinkHeader(tenant, 0, self._slot(tenant, 0), port).pack() + frame)
            for _, tenant, port, frame in sorted(
                (n, tenant, *packet) for tenant, own in enumerate(packets) for n, packet in enumerate(own)
            )
        ]
        left = [[] for _ in packets]
        for n in range(max(map(len, self._chains))):
            sent, frames = run(self.switches[n % len(self.switches)], frames), []
            for wire, frame in sent:
                header = stock.LinkHeader.of(frame)
                if header.slot:
                    frames.append((wire, frame))
                else:
                    left[header.generation].append((header.port, frame[stock.HEADER_BYTES :]))
        return [sorted(each, key=lambda sent: sent[0]) for each in left]

    def _slot(self, tenant: int, n: int) -> int:
        names = self._linked[n % len(self._linked)].segments.get(f"{tenant}/{n}")
        return names.slot if names else 0

    def _entries(self, linked: stock.Linked, ports: Sequence[int]) -> p4.Entries:
        tables, presets, rows = {}, {}, defaultdict(list)
        for name, names in linked.segments.items():
            tenant, n = map(int, name.split("/"))
            own = names.entries(self._chains[tenant][n][1])
            tables |= own.tables
            presets |= own.presets
            route = p4.Masked(tenant, (1 << 24) - 1), p4.Masked(n, 0xFFFF)
            for port in (0,) if n else ports:
                named = p4.Masked(names.slot, 0x7FFF), p4.Masked(port, PORT_MASK)
                match = p4.Masked(self._wire, PORT_MASK), *route, *named
                rows["arrive"].append(p4.Entry(match, (p4.Call("accept"),)))
            onward = self._slot(tenant, n + 1)
            for port in (0,) if onward else ports:
                match = *route, p4.Masked(port, PORT_MASK), p4.Masked(0, 0)
                rows["depart"].append(p4.Entry(match, (p4.Call("go", (self._wire, n + 1, onward, port)),), 1))
        return p4.Entries(tables | {name: p4.TableEntries(each) for name, each in rows.items()}, presets)


@dataclass(frozen=True)
class Tenant:
    program: p4.Program
    entries: p4.Entries
    packets: Packets
    chain: Chain

    def expected(self) -> Packets:
        return interpret(self.program, self.entries, self.packets)


def split_tenant(program: p4.Program, entries: p4.Entries, packets: Packets, seed: int) -> Tenant:
    split = split_at_random(program, Random(seed), ALL_PASSES)
    return Tenant(program, entries, packets, loaded(program, split, entries))


def example(name: str, *, vectors: int = 32, damaged: int = 0) -> Tenant:
    """An example with its own packets, and copies of those with a bit flipped or the end cut off."""
    rows = (EXAMPLES / "programs" / f"{name}.entries.json").read_bytes()
    program = p4.load_program((EXAMPLES / "programs" / f"{name}.json").read_bytes(), rows)
    given = json.loads((EXAMPLES / "vectors" / f"{name}.json").read_bytes())["packets"][:vectors]
    packets, random = [(each["port"], bytes.fromhex(each["in"])) for each in given], Random(0)
    for port, frame in random.choices(packets, k=damaged):
        flipped = (int.from_bytes(frame) ^ 1 << random.randrange(8 * len(frame))).to_bytes(len(frame))
        packets.append((port, random.choice([flipped, frame[: random.randrange(14, len(frame))]])))
    return split_tenant(program, p4.load_entries(rows, program), packets, seed=0)


def line_of(tenants: Sequence[Tenant], length: int, wire: int = 1) -> Line:
    ports = {port for tenant in tenants for port, _ in (*tenant.packets, *tenant.expected())}
    return Line([tenant.chain for tenant in tenants], length, sorted(ports), wire)
