"""Changes to what tenants and the operator want, and the rules that such changes must obey.

Each change gives a whole new state, or leaves the old one as it was. Start at `edits.py`.
"""

from tasuki.rollout.intent.deployments import delete, find, keep_versions, pause
from tasuki.rollout.intent.edits import Edit, acknowledge
from tasuki.rollout.intent.maintenance import (
    end_maintenance,
    follow_maintenance,
    request_maintenance,
    set_maintenance,
)
from tasuki.rollout.intent.ports import check_ports, check_vnis
from tasuki.rollout.intent.receipts import earlier_answer, receipt_key
from tasuki.rollout.intent.releases import (
    is_leaving,
    lowers_the_mtu,
    must_leave,
    note_outdated,
    note_stuck,
    placed,
    rearrange,
)

__all__ = [
    "Edit",
    "acknowledge",
    "check_ports",
    "check_vnis",
    "delete",
    "earlier_answer",
    "end_maintenance",
    "find",
    "follow_maintenance",
    "is_leaving",
    "keep_versions",
    "lowers_the_mtu",
    "must_leave",
    "note_outdated",
    "note_stuck",
    "pause",
    "placed",
    "rearrange",
    "receipt_key",
    "request_maintenance",
    "set_maintenance",
]
