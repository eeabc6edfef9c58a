"""Describes a linked program to a P4Runtime client."""

from dataclasses import replace

from finsy.proto import p4i
from msgspec import structs

from tasuki import p4
from tasuki.entries import Schema
from tasuki.p4runtime.p4info import derive_p4info


def p4info_of(linked: p4.Program) -> p4i.P4Info:
    """Counters are declared to count only packets, since their bytes include what Tasuki has added.

    Meters are left out. Without rates they stay green, as they do in the segments.
    """
    program = replace(linked, ingress=_as_dumped(linked.ingress), egress=_as_dumped(linked.egress))
    schema = Schema.of(program, p4.load_profiles(p4.dump_program(linked)))
    info = derive_p4info(program, schema, p4.Externs())
    for spec in [each.spec for each in info.counters] + [each.spec for each in info.direct_counters]:
        spec.unit = p4i.CounterSpec.PACKETS
    return info


def _as_dumped(pipeline: p4.Pipeline) -> p4.Pipeline:
    """In the JSON, a shard's direct counter has the shard's number after its name."""
    nodes = dict(pipeline.nodes)
    for name, node in pipeline.nodes.items():
        _, mark, number = name.rpartition(p4.SHARD_MARK)
        if mark and isinstance(node, p4.Table) and node.direct_counter is not None:
            nodes[name] = structs.replace(node, direct_counter=f"{node.direct_counter}{mark}{number}")
    return replace(pipeline, nodes=nodes)
