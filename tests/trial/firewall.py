"""The example firewall, packets for it, and ways to break it that need no p4c."""

import copy
import json
from pathlib import Path

from tasuki import p4, trial
from tasuki.client.files import read_deployment
from tasuki.fabric import read_service
from tasuki.net import frames

EXAMPLES = Path(__file__).parents[2] / "examples"

WEB = {"port": 2, "src": "10.1.2.10:42000", "dst": "10.1.3.10:80", "tcp": True}
SSH = WEB | {"dst": "10.1.3.10:22"}
REQUEST = {"port": 1, "src": "10.1.1.10:5000", "dst": "10.1.2.10:53"}
REPLY = {"port": 2, "src": "10.1.2.10:53", "dst": "10.1.1.10:5000"}


def frame_of(packet: dict) -> bytes:
    return frames.build(packet["src"], packet["dst"], tcp=packet.get("tcp", False))


def example(file: str = "deployments/firewall.json") -> dict:
    return json.loads(read_deployment(EXAMPLES / file)[1])


def line_of(text: str) -> str:
    lines = (EXAMPLES / "p4/firewall.p4").read_text().splitlines()
    return f"firewall.p4:{next(number for number, line in enumerate(lines, 1) if text in line)}"


def inverted(keys: dict, condition: str = "hdr.arp.isValid()") -> dict:
    """Return a deployment in which an `if` has got a `!`, as p4c compiles that."""
    keys = copy.deepcopy(keys)
    conditionals = keys["program"]["pipelines"][0]["conditionals"]
    node = next(
        each for each in conditionals if each.get("source_info", {}).get("source_fragment") == condition
    )
    node["true_next"], node["false_next"] = node["false_next"], node["true_next"]
    return keys


def with_web_marked(keys: dict, dscp: int) -> dict:
    return keys | {
        "entries": json.loads(json.dumps(keys["entries"]).replace('"dscp": 18', f'"dscp": {dscp}'))
    }


def unsplit(keys: dict, label: str = "version 1") -> trial.Unsplit:
    document = json.dumps(keys["program"]).encode()
    program = p4.load_program(document, keys.get("entries"))
    return trial.Unsplit(
        label, document, program, p4.load_entries(keys.get("entries"), program), read_service(keys)
    )
