"""Programs shaped like a data-centre switch's, which `tasuki.workload.programs` draws."""

from collections.abc import Iterator
from random import Random

from tasuki.fabric import Fabric
from tasuki.workload.families.family import SHARE_OF_ENTRY_EDITS, FamilyTenant, FamilyVersion
from tasuki.workload.programs import draw_design, draw_packets, edit_entries, edit_tables

_SHARE_STATEFUL = 0.5


def versions(tenant: FamilyTenant, _: Fabric, random: Random) -> Iterator[FamilyVersion]:
    packets = draw_packets(tenant.service, random)
    ports = tuple(port.port for port in tenant.service.ports)
    design = draw_design(tenant.tables, ports, random, stateful=random.random() < _SHARE_STATEFUL)
    program = design.program()
    while True:
        yield FamilyVersion(program, design.entries(), packets, design.counter_at)
        if random.random() < SHARE_OF_ENTRY_EDITS:
            design = edit_entries(design)
        else:
            design = edit_tables(design)
            program = design.program()
