"""Converts members and groups of action profiles between P4Runtime and the `entries` package."""

from collections.abc import Container, Iterable

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.entries import ContentsView, ItemKind, ProfileMember, SelectorGroup, Space, TableEntry, Verb
from tasuki.p4runtime.pipeline import ProfileInfo
from tasuki.p4runtime.replication import read_port
from tasuki.p4runtime.tables import (
    group_size,
    no_selector,
    read_call,
    read_weights,
    require_few_members,
    write_call,
)
from tasuki.p4runtime.values import invalid


def read_member(profile: ProfileInfo, verb: Verb, message: p4r.ActionProfileMember) -> ProfileMember:
    if not message.member_id:
        raise invalid("A member's id must be above 0.")
    call = None if verb is Verb.DELETE else read_call(profile.tables[0], message.action)
    return ProfileMember(profile.name, message.member_id, call)


def write_member(profile: ProfileInfo, member: ProfileMember) -> p4r.ActionProfileMember:
    message = p4r.ActionProfileMember(action_profile_id=profile.id, member_id=member.id)
    if member.call:
        write_call(profile.tables[0], member.call, message.action)
    return message


def read_group(profile: ProfileInfo, verb: Verb, message: p4r.ActionProfileGroup) -> SelectorGroup:
    """The group's `metadata` is the message itself, which also has its greatest size and its watch ports."""
    if not message.group_id:
        raise invalid("A group's id must be above 0.")
    if verb is Verb.DELETE:
        return SelectorGroup(profile.name, message.group_id)
    if message.max_size < 0 or 0 < profile.max_group_size < message.max_size:
        raise invalid(f"A group of {profile.name!r} cannot have a max_size of {message.max_size}.")
    require_few_members(message.members)
    require_few_members(range(0 if profile.max_group_size else message.max_size))
    weights = read_weights(profile, [member.weight for member in message.members])
    members = tuple(zip((member.member_id for member in message.members), weights, strict=True))
    size, most = group_size(profile, weights), message.max_size
    if len(dict(members)) < len(members):
        raise invalid("The group names a member twice. Give it a greater weight.")
    if 0 < (most or profile.max_group_size) < size:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, "The members exceed the group's greatest size.")
    return SelectorGroup(profile.name, message.group_id, members, message.SerializeToString())


def write_group(profile: ProfileInfo, group: SelectorGroup) -> p4r.ActionProfileGroup:
    message = p4r.ActionProfileGroup.FromString(group.metadata)
    message.action_profile_id = profile.id
    return message


def require_same_max_size(profile: ProfileInfo, message: p4r.ActionProfileGroup, view: ContentsView) -> None:
    present = view.find(SelectorGroup(profile.name, message.group_id))
    if isinstance(present, SelectorGroup) and write_group(profile, present).max_size != message.max_size:
        raise invalid("A group keeps the max_size with which it was inserted.")


def require_one_style(profile: ProfileInfo, view: ContentsView, *, is_one_shot: bool) -> None:
    """A selector is programmed either with members and groups or with one-shot groups, never with both."""
    has_members = any(view.count(Space(kind, profile.name)) for kind in (ItemKind.MEMBER, ItemKind.GROUP))
    has_rows = any(view.count(Space(ItemKind.ROW, table.name)) for table in profile.tables)
    has_one_shots = has_rows and not has_members
    if profile.has_selector and (has_members if is_one_shot else has_one_shots):
        raise mixed_styles(profile)


def require_own_action(profile: ProfileInfo, row: TableEntry, view: ContentsView) -> None:
    """With no selector, only a row from a file or HTTP is a one-shot group. It was read as one."""
    present = view.find(row)
    if not isinstance(present, TableEntry) or present.member is not None:
        raise no_selector(profile)


def require_watch_ports(message: object, ports: Container[int], *, has_string_ports: bool) -> None:
    """Raise if a group or a row's one-shot group watches a port that is not among `ports`."""
    members: Iterable[p4r.ActionProfileGroup.Member | p4r.ActionProfileAction] = ()
    if isinstance(message, p4r.ActionProfileGroup):
        members = message.members
    elif isinstance(message, p4r.TableEntry):
        members = message.action.action_profile_action_set.action_profile_actions
    for watched in filter(None, dict.fromkeys(member.watch_port for member in members)):
        if (port := read_port(watched, "a watch port", has_string_ports=has_string_ports)) not in ports:
            raise invalid(f"The deployment has no port {port} to watch.")


def mixed_styles(profile: ProfileInfo) -> GRPCError:
    return invalid(f"{profile.name!r} cannot have both one-shot groups, and members and groups.")
