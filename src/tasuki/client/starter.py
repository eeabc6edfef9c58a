"""A first deployment file for a program, with ports that its author may use on this cluster."""

import itertools
import sys
from collections.abc import Iterator

import yaml

from tasuki import api, p4
from tasuki.client.client import Client
from tasuki.errors import QuotaError

_FIRST_VNI = 1000
_DEMAND_PPS = 100


def free_ports(client: Client, count: int) -> list[api.Port]:
    """Choose ports numbered from 1, each on an unused VNI, at different endpoints while there are any."""
    endpoints = [endpoint.name for endpoint in client.endpoints() if endpoint.state == "up"]
    vnis = list(itertools.islice(_free_vnis(client), count))
    if not endpoints or len(vnis) < count:
        raise QuotaError(f"You have too few endpoints or unused VNIs for {count} ports. Ask the operator.")
    numbered = zip(itertools.count(1), itertools.cycle(endpoints), vnis)
    return [api.Port(port=port, endpoint=endpoint, vni=vni) for port, endpoint, vni in numbered]


def _free_vnis(client: Client) -> Iterator[int]:
    """The operator gets none of a tenant's, although it would be allowed to."""
    used = {port.vni for each in client.deployments() for port in client.routes(each.name).ports}
    if tenant := client.caller().tenant:
        for vnis in tenant.vnis:
            yield from (vni for vni in range(vnis.first, vnis.last + 1) if vni not in used)
        return
    given_out = [vnis for each in client.tenants() for vnis in each.vnis]
    for vni in range(_FIRST_VNI, 1 << 24):
        if vni not in used and not any(vnis.first <= vni <= vnis.last for vnis in given_out):
            yield vni


def deployment_text(name: str, program_file: str, program: p4.Program, ports: list[api.Port]) -> str:
    """Write the deployment as YAML, with comments on what its author is likely to change next."""
    lines = [
        f"name: {quoted(name)}",
        f"program: {quoted(program_file)}",
        "",
        "# The program sees one switch with these ports. Send VXLAN with a port's VNI to its endpoint",
        "# (see `tasuki endpoints`). To receive what leaves by a port, give it `deliver_to: HOST:PORT`.",
        "ports:",
    ]
    for port in ports:
        lines.append(f"  - {{port: {port.port}, endpoint: {quoted(port.endpoint)}, vni: {port.vni}}}")
    lines += ["", "# Capacity is reserved for this. Traffic beyond it is the first to be dropped.", "demand:"]
    for source, target in zip(ports, [*ports[1:], ports[0]], strict=True):
        lines.append(f"  - {{from: {source.port}, to: {target.port}, pps: {_DEMAND_PPS}, packet_bytes: 256}}")
    lines += [
        "",
        "# Fill the tables here, or later with `tasuki entries add` or through `tasuki connect`.",
        "# entries:",
        "#   table_entries:",
    ]
    for table in program.tables().values():
        if table.keys and not table.const_entries:
            lines += _sample_row(table, p4.signature_of(table, program))
    return "\n".join(lines) + "\n"


def quoted(value: str | list[str]) -> str:
    """Write text as YAML on one line, so that no part is read as a number, a null or a comment."""
    return yaml.safe_dump(value, default_style='"', default_flow_style=True, width=sys.maxsize).strip()


def _sample_row(table: p4.Table, signature: p4.TableSignature) -> list[str]:
    shapes = {"exact": "VALUE", "lpm": "[VALUE, LENGTH]", "ternary": "[VALUE, MASK]", "range": "[LOW, HIGH]"}
    action = max(table.actions, key=lambda each: len(each.parameters))
    match = ", ".join(f"{quoted(key.name)}: {shapes[key.kind]}" for key in signature.keys)
    parameters = ", ".join(f"{quoted(parameter.name)}: VALUE" for parameter in action.parameters)
    return [
        f"#     - table: {quoted(table.name)}",
        f"#       match: {{{match}}}",
        *(["#       priority: 1"] if table.has_priorities else []),
        f"#       action_name: {quoted(action.name)}",
        f"#       action_params: {{{parameters}}}",
    ]
