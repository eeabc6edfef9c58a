"""Rebuilds what is derived here: programs/*.json from p4/, which needs p4c, and then vectors/.

python examples/build.py
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from scapy.layers.inet import ICMP, IP, TCP, UDP
from scapy.layers.l2 import Ether

from tasuki import p4
from tasuki.p4c import compile_p4
from tasuki.workload import Packet, record_vectors

HERE = Path(__file__).parent
PROGRAMS = ("balancer", "firewall", "firewall-v2", "telemetry", "mirror", "policer")
FLOWS = 8
STAMP_AT = 14
# The traffic generator writes over the payload's end, and pads it. No program here reads it.
PAYLOAD = bytes(16)


def without_paths(part: Any) -> Any:
    """Keep the lines that p4c quotes from our files, for `tasuki trace`, but not where those files were."""
    if isinstance(part, list):
        return [without_paths(item) for item in part]
    if not isinstance(part, dict):
        return part
    kept = {key: without_paths(value) for key, value in part.items() if key not in ("source_info", "program")}
    if origin := part.get("source_info"):
        name = Path(origin["filename"]).name
        if (HERE / "p4" / name).exists():
            kept["source_info"] = origin | {"filename": name}
    return kept


def packet(port: int, src: str, dst: str, transport: Any) -> Packet:
    ethernet = Ether(src=f"02:00:00:00:0{port}:10", dst="02:00:00:00:00:01")
    return Packet(port, bytes(ethernet / IP(src=src, dst=dst) / transport / PAYLOAD))


def balancer_packets(n: int) -> Iterator[Packet]:
    client, side = f"10.0.1.{10 + n}", 2 + n % 2
    yield packet(1, client, "192.0.2.80", TCP(sport=40000 + 7 * n, dport=80, flags="A"))
    yield packet(1, client, "192.0.2.53", UDP(sport=50000 + 11 * n, dport=53))
    yield packet(side, f"10.0.{side}.10", client, TCP(sport=8080, dport=40000 + 7 * n, flags="A"))


def firewall_packets(n: int) -> Iterator[Packet]:
    inside, outside, server = f"10.1.1.{10 + n}", f"10.1.2.{10 + 16 * n}", f"10.1.3.{10 + n}"
    yield packet(1, inside, outside, TCP(sport=41000 + n, dport=443, flags="A"))
    yield packet(2, outside, server, TCP(sport=42000 + n, dport=80, flags="S"))
    yield packet(1, inside, server, ICMP(id=n))
    if n == 0:
        yield packet(2, outside, inside, TCP(sport=43000, dport=22, flags="S"))


def telemetry_packets(n: int) -> Iterator[Packet]:
    yield packet(1, f"10.2.1.{10 + n}", "10.2.2.10", UDP(sport=44000 + n, dport=4791))
    yield packet(1, f"10.2.1.{10 + n}", "10.2.3.10", TCP(sport=45000 + n, dport=443, flags="A"))


def vectors_of(deployment: Path) -> bytes:
    keys = json.loads(deployment.read_bytes())
    program = p4.load_program((deployment.parent / keys["program"]).read_bytes())
    entries = p4.load_entries((deployment.parent / keys["entries"]).read_bytes(), program)
    flows = {"balancer": balancer_packets, "firewall": firewall_packets, "telemetry": telemetry_packets}
    packets = [one for n in range(FLOWS) for one in flows[keys["name"]](n)]
    counter_at = STAMP_AT if keys["name"] == "telemetry" else None
    return record_vectors(program, entries, packets, counter_at=counter_at)


def main() -> None:
    for name in PROGRAMS:
        compiled = without_paths(compile_p4(HERE / "p4" / f"{name}.p4"))
        (HERE / "programs" / f"{name}.json").write_text(json.dumps(compiled, separators=(",", ":")) + "\n")
    for deployment in [*HERE.glob("deployments/*.json"), *HERE.glob("edits/*.json")]:
        (HERE / "vectors" / deployment.name).write_bytes(vectors_of(deployment))


if __name__ == "__main__":
    main()
