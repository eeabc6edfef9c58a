"""The fabric, and the deployments that count on it."""

import copy
import itertools
import subprocess
from dataclasses import dataclass
from pathlib import Path

from benchmarks.promises.record import Note
from benchmarks.promises.workload import read_json

PODS = ("a", "b", "c", "d")
PORTS = range(1, len(PODS) + 1)
FLOWS = [(port, (port + step - 1) % len(PODS) + 1) for step in (1, 0, 2) for port in PORTS]
"""Each flow's ports. Port 1 is in the first pod, and so on."""
REGISTERS = ("front_own", "front_all", "back_own", "back_all", "leaving_own")


def fabric(*, spines: int, has_aggs: bool) -> Note:
    """Each pod is a domain, with a rack on two leaves. Only spines run tables, and all pods reach all spines.

    With aggs, each leaf has one between it and the spines, so packets can be stuck a hop below a failure.
    """
    model = {"tables_per_stage": 32, "sram_blocks_per_stage": 160, "tcam_blocks_per_stage": 48}
    model |= {"registers_per_stage": 16, "route_entries": 16384, "reprogram_ms": 200}
    hosts = {f"spine-{pod}{n + 1}": pod for pod in PODS for n in range(spines)}
    plain, links = {}, []
    for pod, n in itertools.product(PODS, (1, 2)):
        rail = [f"leaf-{pod}{n}", f"agg-{pod}{n}"][: 1 + has_aggs]
        plain |= dict.fromkeys(rail, pod)
        links += [*itertools.pairwise(rail), *((rail[-1], host) for host in hosts)]
    return {
        "name": "pods",
        "metadata_budget_bytes": 48,
        "mtu_bytes": 1514,
        "models": {"host": model | {"stages": 3}, "plain": model | {"stages": 0}},
        "switches": [
            {"name": name, "model": "host" if name in hosts else "plain", "domain": pod}
            for name, pod in (hosts | plain).items()
        ],
        "links": [{"a": a, "b": b, "mbps": 1000} for a, b in links],
        "endpoints": [{"name": f"rack-{pod}", "switches": [f"leaf-{pod}1", f"leaf-{pod}2"]} for pod in PODS],
    }


@dataclass(frozen=True)
class Tenant:
    name: str
    first_vni: int
    features: tuple[str, ...]  # See counting.p4.

    @property
    def fan_out(self) -> int:
        return 1 + ("MULTICAST" in self.features)

    @property
    def passes(self) -> int:
        return 1 + ("RECIRCULATE" in self.features)

    @property
    def registers(self) -> list[str]:
        sites = ["front", *["back"] * ("CHAIN" in self.features), *["leaving"] * ("EGRESS" in self.features)]
        return [register for register in REGISTERS if register.partition("_")[0] in sites]

    def compile(self, folder: Path) -> Note:
        file, source = folder / f"{self.name}.json", Path(__file__).with_name("counting.p4")
        subprocess.check_call(["p4c-bm2-ss", source, "-o", file, *(f"-D{each}" for each in self.features)])
        return read_json(file)

    def body(self, program: Note, sizes: dict[str, int], mark: int, deliver_to: str) -> Note:
        """A table's new size makes its segment a new one. Both ends of the program show the `mark`."""
        program = copy.deepcopy(program)
        for table in program["pipelines"][0]["tables"]:
            table["max_size"] = sizes.get(table["name"], table["max_size"])
        defaults = [
            {
                "table": table,
                "default_action": True,
                "action_name": action,
                "action_params": {"version": mark},
            }
            for table, action in (("Run.front", "Run.begin"), ("Run.back", "Run.end"))
        ]
        groups = [
            {
                "multicast_group_id": port,
                "replicas": [{"egress_port": port_of(port, n), "instance": n} for n in range(self.fan_out)],
            }
            for port in PORTS
        ]
        pairs = {(source, port_of(target, n)) for source, target in FLOWS for n in range(self.fan_out)}
        return {
            "program": program,
            "entries": {"table_entries": defaults, "multicast_group_entries": groups * (self.fan_out > 1)},
            "keep_entries": False,
            "ports": [
                {
                    "port": port,
                    "endpoint": f"rack-{pod}",
                    "vni": self.first_vni + port,
                    "deliver_to": deliver_to,
                }
                for port, pod in zip(PORTS, PODS, strict=True)
            ],
            "demand": [
                {"from": a, "to": b, "pps": 1000, "packet_bytes": 96, "fan_out": self.fan_out}
                for a, b in sorted(pairs)
            ],
        }


def port_of(target: int, copy_number: int) -> int:
    """Return where a copy of a packet leaves. It takes arrays too."""
    return (target + copy_number - 1) % len(PODS) + 1


TENANTS = (
    Tenant("plain", 100, ()),
    Tenant("chain", 200, ("CHAIN",)),
    Tenant("flood", 300, ("CHAIN", "MULTICAST", "EGRESS")),
    Tenant("loop", 400, ("CHAIN", "RECIRCULATE")),
)
