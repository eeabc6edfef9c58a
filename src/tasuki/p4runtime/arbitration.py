"""Which of a deployment's controllers is the primary of each role.

The primary is the controller that holds the highest election id that its role has had. So when it leaves,
no backup takes over by default: one must bid at least as high.

A new leader *inherits* the highest ids that the previous leader had stored, so that a newcomer who reaches it
first does not take a primary's place. An id whose holder does not come back is given up after a while.

A primary that is awaited still takes itself for the primary, so the others are told that there is one. To be
told that there is none is an invitation to bid its id.
"""

import math
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass, field

from finsy.proto import p4r, stratum
from google.protobuf.message import DecodeError
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.p4runtime.values import invalid
from tasuki.values.digests import digest

DEFAULT_ROLE = ""
MOST_ROLES = 64
_LONGEST_NAME = 63
PRIMARY_IS_AWAITED = "Another controller is the primary, and its stream is awaited."

_Request = p4r.WriteRequest | p4r.SetForwardingPipelineConfigRequest


@dataclass(slots=True)
class _Role:
    """`bids` has each controller's election id. A controller that gave no id is never the primary.

    `shown` is the highest id that this leader's own controllers have bid, or have known of. The role
    `is_awaited` while its primary has lost its stream through no act of its own, and so takes itself for the
    primary. That ends at `awaited_until_s`.
    """

    described: p4r.Role | None = None
    rights: stratum.P4RoleConfig | None = None
    shown: int | None = None
    inherited: int | None = None
    is_awaited: bool = False
    awaited_until_s: float = math.inf
    bids: dict[Hashable, int | None] = field(default_factory=dict)

    @property
    def highest(self) -> int | None:
        return _highest_of(self.shown, self.inherited)

    @property
    def primary(self) -> Hashable | None:
        holders = (controller for controller, bid in self.bids.items() if bid == self.highest)
        return None if self.highest is None else next(holders, None)

    def inherit_config(self, encoded: bytes) -> None:
        self.described, self.rights = p4r.Role(), stratum.P4RoleConfig.FromString(encoded)
        self.described.config.Pack(self.rights)


class Arbitration:
    """A controller is any value that stands for one stream.

    Each change returns the controllers that must be told of it.
    """

    def __init__(
        self,
        inherited: Mapping[str, int] | None = None,
        *,
        vacant: Collection[str] = (),
        configs: Mapping[str, bytes] | None = None,
        until_s: float = math.inf,
    ) -> None:
        """The inherited roles' primaries are awaited until `until_s`. The `vacant` roles had none."""
        self._roles: dict[str, _Role] = {DEFAULT_ROLE: _Role()}
        for name, highest in (inherited or {}).items():
            self._roles[name] = _Role(
                inherited=highest, is_awaited=name not in vacant, awaited_until_s=until_s
            )
        for name, config in (configs or {}).items():
            self._roles.setdefault(name, _Role()).inherit_config(config)
        self._role_of: dict[Hashable, _Role] = {}

    def highest_ids(self) -> dict[str, int]:
        """Return what a later leader is to inherit, by role."""
        return {name: role.highest for name, role in self._roles.items() if role.highest is not None}

    def configs(self) -> dict[str, bytes]:
        """Return the config of each role that has one, which a later leader inherits."""
        return {name: role.rights.SerializeToString() for name, role in self._roles.items() if role.rights}

    def awaited_ids(self) -> dict[str, int]:
        """Return the ids whose holders may be on their way back.

        A backup that repeats an id does not hold it.
        """
        return {name: highest for name, highest in self.highest_ids().items() if self._roles[name].is_awaited}

    def vacant_roles(self) -> frozenset[str]:
        """Return the roles that have had a primary, and neither have nor await one now."""
        roles = ((name, self._roles[name]) for name in self.highest_ids())
        return frozenset(name for name, role in roles if role.primary is None and not role.is_awaited)

    def give_up_inherited(self) -> list[Hashable]:
        """Forget the inherited ids that none of this leader's controllers has bid or known of."""
        told: list[Hashable] = []
        for role in self._roles.values():
            if role.highest != role.shown:
                told += role.bids
                role.is_awaited = False
            role.inherited = None
        return told

    def give_up_awaited(self, now_s: float) -> list[Hashable]:
        """Stop awaiting the primaries whose time is up. Their ids stay the highest."""
        told: list[Hashable] = []
        for role in self._roles.values():
            if role.is_awaited and now_s >= role.awaited_until_s:
                told += role.bids
                role.is_awaited = False
        return told

    def bid(
        self, controller: Hashable, update: p4r.MasterArbitrationUpdate, *, highest_known: int | None = None
    ) -> list[Hashable]:
        """`highest_known` is what an earlier leader last told this controller, which must still hold."""
        role, rights = self._role_for(controller, update.role), _read_rights(update.role)
        bid = election_id_of(update)
        if self.rival(controller, update) is not None:
            # Clients such as finsy know this error by its words, "election id ... used".
            raise invalid("The election id is already used by another controller.")
        before = role.primary, role.highest, role.rights
        self._role_of[controller], role.bids[controller] = role, bid
        role.shown = _highest_of(role.shown, bid, highest_known)
        if role.primary is not None:
            role.is_awaited = False
        if role.primary is controller:
            role.described, role.rights = update.role if update.HasField("role") else None, rights
        elif update.HasField("role") and (role.described is None or role.primary is None):
            # Only a primary gives its role a config.
            config = role.described.config if role.described and role.rights else None
            role.described = p4r.Role(id=update.role.id, name=update.role.name, config=config)
        return [controller] if before == (role.primary, role.highest, role.rights) else list(role.bids)

    def holder_awaited_until_s(self, update: p4r.MasterArbitrationUpdate) -> float | None:
        """If a bid has the election id of a primary that is awaited, say until when that is."""
        role = self._roles.get(_role_name(update.role.name, update.role.id))
        if role and role.is_awaited and role.highest == election_id_of(update):
            return role.awaited_until_s
        return None

    def rival(self, controller: Hashable, update: p4r.MasterArbitrationUpdate) -> Hashable | None:
        """Return the other controller that holds this bid's election id, if one does."""
        role, bid = self._roles.get(_role_name(update.role.name, update.role.id)), election_id_of(update)
        if role is None or bid is None:
            return None
        return next(
            (other for other, held in role.bids.items() if held == bid and other is not controller), None
        )

    def leave(
        self, controller: Hashable, *, may_return: bool = False, until_s: float = math.inf
    ) -> list[Hashable]:
        """A primary that `may_return` is awaited until `until_s`, and meanwhile nobody is told."""
        role = self._role_of.pop(controller, None)
        if role is None:
            return []
        was_primary = role.primary is controller
        del role.bids[controller]
        if was_primary:
            role.is_awaited, role.awaited_until_s = may_return, until_s
        return list(role.bids) if was_primary and not may_return else []

    def standing(self, controller: Hashable, device_id: int) -> p4r.MasterArbitrationUpdate:
        """Return what a controller that has bid is to be told now."""
        role = self._role_of[controller]
        update = p4r.MasterArbitrationUpdate(device_id=device_id, role=role.described)
        if role.highest is not None:
            update.election_id.SetInParent()
            update.election_id.high, update.election_id.low = divmod(role.highest, 1 << 64)
        if role.primary is controller:
            status, update.status.message = Status.OK, "This controller is the primary."
        elif role.is_awaited:
            status, update.status.message = Status.ALREADY_EXISTS, PRIMARY_IS_AWAITED
        elif role.primary is None:
            status, update.status.message = Status.NOT_FOUND, "There is no primary."
        else:
            status, update.status.message = Status.ALREADY_EXISTS, "Another controller is the primary."
        update.status.code = status.value
        return update

    def is_primary(self, controller: Hashable) -> bool:
        return controller in self._role_of and self._role_of[controller].primary is controller

    def role_led_by(self, controller: Hashable) -> str | None:
        return next((name for name, role in self._roles.items() if role.primary is controller), None)

    def receivers(self) -> dict[str, Hashable]:
        """Return the primaries that get packet-ins, by role."""
        return {
            name: primary
            for name, role in self._roles.items()
            if (primary := role.primary) is not None and (not role.rights or role.rights.receives_packet_ins)
        }

    def awaits_sender(self, request: _Request) -> bool:
        """Say whether a request is from a primary whose stream may be on its way back."""
        role = self._roles.get(_role_name(request.role, request.role_id))
        if role is None or role.primary is not None:
            return False
        return role.is_awaited and role.highest is not None and election_id_of(request) == role.highest

    def require_primary(self, request: _Request) -> None:
        """Raise unless the request has a primary's election id, and is one that its role may make."""
        name = _role_name(request.role, request.role_id)
        if name not in self._roles:
            raise GRPCError(Status.NOT_FOUND, f"No controller has the role {name!r}.")
        role = self._roles[name]
        if role.primary is None or election_id_of(request) != role.highest:
            raise GRPCError(Status.PERMISSION_DENIED, "Only the primary controller may change anything.")
        sets_pipeline = isinstance(request, p4r.SetForwardingPipelineConfigRequest)
        if sets_pipeline and role.rights and not role.rights.can_push_pipeline:
            raise GRPCError(Status.PERMISSION_DENIED, f"The role {name!r} may not set the pipeline.")

    def _role_for(self, controller: Hashable, described: p4r.Role) -> _Role:
        name = _role_name(described.name, described.id)
        if controller in self._role_of and self._role_of[controller] is not self._roles.get(name):
            raise GRPCError(Status.FAILED_PRECONDITION, "A stream keeps its role. Open another.")
        if name not in self._roles and len(self._roles) >= MOST_ROLES:
            raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A deployment may have {MOST_ROLES} roles.")
        return self._roles.setdefault(name, _Role())


def _highest_of(*ids: int | None) -> int | None:
    return max((each for each in ids if each is not None), default=None)


def election_id_of(message: p4r.MasterArbitrationUpdate | _Request) -> int | None:
    if not message.HasField("election_id"):
        return None
    return message.election_id.high << 64 | message.election_id.low


def _role_name(name: str, number: int) -> str:
    """Before version 1.4 a role had a number, and no name. A long one goes by its digest, as it is stored."""
    if len(name) > _LONGEST_NAME:
        return digest(name.encode())
    return name or (str(number) if number else DEFAULT_ROLE)


def _read_rights(role: p4r.Role) -> stratum.P4RoleConfig | None:
    """The specification leaves a role's config open. This reads Stratum's, as far as it can be honoured."""
    if not role.HasField("config"):
        return None
    rights = stratum.P4RoleConfig()
    try:
        is_known = role.config.Unpack(rights)
    except DecodeError:
        is_known = False
    if not is_known or rights.exclusive_p4_ids or rights.shared_p4_ids or rights.HasField("packet_in_filter"):
        raise invalid("A role's config is a P4RoleConfig, with receives_packet_ins and can_push_pipeline.")
    rights.DiscardUnknownFields()  # They could be long, and the rights are stored.
    return rights
