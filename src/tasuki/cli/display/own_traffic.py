"""A tenant's captured packets, and its quotas."""

from collections.abc import Sequence

from tasuki import api
from tasuki.cli.display.words import Lines, plain, table
from tasuki.net import frames

_NEARLY_FULL = 0.8


def own_packets(found: Sequence[api.OwnPacket]) -> Lines:
    rows = [
        (f"{each.time_s - found[0].time_s:.1f}", each.version, each.port, _in_brief(each.frame), _fate(each))
        for each in found
    ]
    yield (
        table((">SECONDS", ">VERSION", ">PORT", "ENTERED AS", "THEN"), rows) if rows else "No packet entered."
    )


def _in_brief(frame: str) -> str:
    return frames.in_brief(bytes.fromhex(frame))


def _fate(packet: api.OwnPacket) -> str:
    fates = []
    for copy in packet.left:
        is_alike = _in_brief(copy.frame) == _in_brief(packet.frame)
        fates.append(f"left by port {copy.port}{'' if is_alike else f' as {_in_brief(copy.frame)}'}")
    return "; ".join([*fates, *([f"dropped: {packet.dropped}"] if packet.dropped else [])]) or "not seen"


def quotas(found: Sequence[api.Quota]) -> Lines:
    def amount(value: float, right: str) -> str:
        return f"{value:.1%}" if right == "link_share" else f"{value:,.0f}"

    rows = [
        (
            each.tenant,
            each.name,
            plain(amount(each.used, each.right), "yellow" if each.used > _NEARLY_FULL * each.limit else ""),
            amount(each.limit, each.right),
            each.right,
        )
        for each in found
    ]
    yield table(("TENANT", "QUOTA", ">USED", ">OF", "SET BY"), rows) if rows else "There are no tenants."
