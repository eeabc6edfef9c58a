"""Service chains in real P4: a tenant strings together the network functions of `p4/`, and p4c compiles it.

The functions share one struct of metadata. They take tunnels off and put them on, translate addresses, and
rewrite headers in egress. Some authors test that a header is there before they use it, and some do not.
"""

import re
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache
from importlib import resources
from pathlib import Path
from random import Random

import msgspec

from tasuki import p4
from tasuki.fabric import Fabric
from tasuki.p4c import compile_p4
from tasuki.workload.families.chains.packets import draw_tunnelled_flows
from tasuki.workload.families.family import SHARE_OF_ENTRY_EDITS, FamilyTenant, FamilyVersion
from tasuki.workload.families.learning import learn_entries, resalted

_LIBRARY = ("frame.p4", "tunnels.p4", "translation.p4", "policy.p4", "egress.p4")
_WEIGHTS = {
    "Filter": 4, "Route": 3, "Balance": 3, "TranslateSource": 3, "TranslateDestination": 3, "Classify": 3,
    "ListAccess": 3, "EndTunnel": 2, "GuardSources": 2, "Police": 2, "ChooseTunnel": 2,
    "TranslatePrefixes": 2, "Monitor": 1, "StartTunnel": 1, "TranslateToIpv4": 1, "FollowServicePath": 0.5,
}  # fmt: skip
"""How common each function is in the middle of a chain."""
_CONDITIONS = (
    *(f"meta.service_class == {number}" for number in range(4)),
    "meta.service_class != 0",
    "meta.trusted == 0",
    "meta.denied == 0",
    "meta.zone < 8",
    "meta.protocol == PROTO_TCP",
    "meta.tunnel == NO_TUNNEL",
)
_CAPACITIES = (256, 512, 512, 1024, 1024, 2048)
_COMPILED_PER_DECLARED_TABLE = 1.5
"""p4c wraps the statements of an apply block in tables of their own."""
_HIT_RATE = 0.6
_SHOWS_EVERY_EDIT = "Outbound.release.addresses"


@dataclass(frozen=True, slots=True)
class FunctionUse:
    """One use of a function, with the settings that `frame.p4` explains."""

    function: str
    name: str
    capacity: int
    careful: bool


@dataclass(frozen=True, slots=True)
class FunctionRun:
    """Functions that run one after another: `then` for all packets, or for those that meet a `condition`."""

    then: tuple[FunctionUse, ...]
    condition: str | None = None
    otherwise: tuple[FunctionUse, ...] = ()


def versions(tenant: FamilyTenant, _: Fabric, random: Random) -> Iterator[FamilyVersion]:
    flows = draw_tunnelled_flows(tenant.service, random)
    packets, salts = [flow.packet for flow in flows], dict[str, int]()
    author = _ChainAuthor(random)
    ingress, egress = author.ingress(tenant.tables), author.egress()
    program, files = _compiled(tenant.name, _source(ingress, egress))
    while True:
        salts[_SHOWS_EVERY_EDIT] = random.getrandbits(32)
        entries = learn_entries(program, flows, seed=tenant.seed, salts=salts, hit_rate=_HIT_RATE)
        yield FamilyVersion(program, entries, packets, files=files)
        if random.random() < SHARE_OF_ENTRY_EDITS:
            salts = resalted(salts, program, random)
        else:
            ingress = author.edit(ingress)
            program, files = _compiled(tenant.name, _source(ingress, egress))


class _ChainAuthor:
    """One tenant's programmer, who tests validity always, never, or in most functions."""

    def __init__(self, random: Random) -> None:
        self._random, self._count = random, 0
        self._care = random.choice((0.0, 0.6, 1.0))

    def ingress(self, tables: int) -> list[FunctionRun]:
        """The hops of a chain that compiles to about this many tables, egress included."""
        hops = [self._fixed("Admit", "EndTunnel")]
        last = self._fixed("ChooseTunnel", "Forward")
        left = tables / _COMPILED_PER_DECLARED_TABLE - _declared_tables([*hops, last, self.egress()])
        while left > 0:
            hops.append(self._hop(is_short=left < 20))
            left -= _declared_tables(hops[-1:])
        return [*hops, last]

    def egress(self) -> FunctionRun:
        optional = [name for name in ("Remark", "GuardPorts") if self._random.random() < 0.7]
        return self._fixed("Readdress", *optional, "Encapsulate", "Release")

    def edit(self, hops: Sequence[FunctionRun]) -> list[FunctionRun]:
        """Adds a function, takes one out, or resizes one. The first hop and the last stay."""
        random, edited = self._random, list(hops)
        change = random.choice(("add", "add", "remove", "resize", "resize"))
        if change == "add" or len(hops) < 3:
            edited.insert(random.randrange(1, len(hops)), self._hop(is_short=True))
            return edited
        position = random.randrange(1, len(hops) - 1)
        first, *others = hops[position].then
        if change == "resize":
            capacity = random.choice([size for size in _CAPACITIES if size != first.capacity])
            edited[position] = replace(hops[position], then=(replace(first, capacity=capacity), *others))
        elif others:
            edited[position] = replace(hops[position], then=tuple(others))
        else:
            del edited[position]
        return edited

    def _hop(self, *, is_short: bool) -> FunctionRun:
        random = self._random
        if is_short or random.random() < 0.4:
            return FunctionRun(self._drawn(1))
        then, otherwise = self._drawn(random.randint(1, 3)), self._drawn(random.randint(0, 2))
        return FunctionRun(then, random.choice(_CONDITIONS), otherwise)

    def _drawn(self, count: int) -> tuple[FunctionUse, ...]:
        instances = []
        for function in self._random.choices(list(_WEIGHTS), list(_WEIGHTS.values()), k=count):
            self._count += 1
            instances.append(self._instance(function, f"_{self._count}"))
        return tuple(instances)

    def _fixed(self, *functions: str) -> FunctionRun:
        return FunctionRun(tuple(self._instance(function, "") for function in functions))

    def _instance(self, function: str, suffix: str) -> FunctionUse:
        name = re.sub("(?<=.)([A-Z])", r"_\1", function).lower() + suffix
        return FunctionUse(
            function, name, self._random.choice(_CAPACITIES), self._random.random() < self._care
        )


@cache
def _library() -> str:
    folder = resources.files(__name__) / "p4"
    return "\n".join((folder / name).read_text() for name in _LIBRARY)


def _declared_tables(hops: Sequence[FunctionRun]) -> int:
    count = 0
    for hop in hops:
        for instance in hop.then + hop.otherwise:
            body = _library().partition(f"control {instance.function}(")[2].partition("\n}")[0]
            count += body.count("\n    table ")
    return count


def _source(ingress: Sequence[FunctionRun], egress: FunctionRun) -> str:
    """A whole program in one file."""
    switch = "V1Switch(Parse(), Verify(), Inbound(), Outbound(), Checksums(), Deparse()) main;\n"
    return "\n".join([_library(), _control("Inbound", ingress), _control("Outbound", [egress]), switch])


def _control(name: str, hops: Sequence[FunctionRun]) -> str:
    def calls(instances: Sequence[FunctionUse], depth: int) -> list[str]:
        return [f"{'    ' * depth}{instance.name}.apply(hdr, meta, std);" for instance in instances]

    lines = [f"control {name}(PACKET) {{"]
    for hop in hops:
        for each in hop.then + hop.otherwise:
            lines.append(f"    {each.function}({each.capacity}, {str(each.careful).lower()}) {each.name};")
    lines.append("    apply {")
    for hop in hops:
        if hop.condition is None:
            lines += calls(hop.then, 2)
            continue
        lines += [f"        if ({hop.condition}) {{", *calls(hop.then, 3)]
        if hop.otherwise:
            lines += ["        } else {", *calls(hop.otherwise, 3)]
        lines.append("        }")
    return "\n".join([*lines, "    }", "}", ""])


def _compiled(name: str, source: str) -> tuple[p4.Program, dict[str, bytes]]:
    """The program, and its files: the source, and p4c's own output."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / f"{name}.p4"
        file.write_text(source)
        document = msgspec.json.encode(compile_p4(file))
    return p4.load_program(document), {".p4": source.encode(), ".json": document}
