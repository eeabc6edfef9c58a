"""Tells whether two versions read packet-ins and digests alike, without loading their pipelines."""

from finsy.proto import p4i

from tasuki import p4
from tasuki.p4.program import DIGEST_PREFIX
from tasuki.p4runtime.p4info import PACKET_IN, derive_messages, read_p4info
from tasuki.p4runtime.translated import header_widths
from tasuki.values.digests import digest


def message_form(program: p4.Program, source: bytes, p4info: str | None) -> str:
    """Hash all that says how a program's packet-ins and digests are read, and little else."""
    tables = sorted(name for name in program.tables() if name.startswith(DIGEST_PREFIX))
    if p4info is None:
        info = derive_messages(program, p4.load_externs(source) if tables else None)
    else:
        info = read_p4info(p4info)
    headers = [each for each in info.controller_packet_metadata if each.preamble.name == PACKET_IN]
    described = p4i.P4Info(controller_packet_metadata=headers, digests=info.digests, type_info=info.type_info)
    widths = [header_widths(each, info.type_info, program) for each in headers]
    return digest(described.SerializeToString(deterministic=True) + repr((tables, widths)).encode())
