"""Converts table entries between P4Runtime and the `entries` package.

A message has parts that mean nothing to a switch, and must still be read back: its metadata, and how the
actions of a one-shot group were given. Those are kept in the row's `metadata`, as a message of their own.
"""

from collections.abc import Sized

from finsy.proto import p4i, p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.entries import DefaultAction, Keeps, TableEntry, Verb
from tasuki.entries.groups import MOST_CALLS
from tasuki.entries.masks import visible_part
from tasuki.p4 import Call, Masked, Match, Range
from tasuki.p4runtime import meters
from tasuki.p4runtime.pipeline import MatchField, PipelineInfo, ProfileInfo, TableInfo
from tasuki.p4runtime.values import invalid, to_bytes, to_number

Row = TableEntry | DefaultAction


# From a message


def read_row(pipeline: PipelineInfo, table: TableInfo, verb: Verb, message: p4r.TableEntry) -> Row:
    """Translate the entry of an update. For a delete, only the key counts."""
    if message.is_const:
        raise invalid("A write cannot set is_const.")
    if message.is_default_action:
        return _read_default(table, verb, message)
    match, priority = read_match(table, message), read_priority(table, message, is_new=verb is Verb.INSERT)
    if table.is_const and not table.signature.has_const_entries:
        raise GRPCError(Status.PERMISSION_DENIED, f"Table {table.name!r} has const entries.")
    if verb is Verb.DELETE:
        return TableEntry(table.name, match, priority)

    extras, action = _extras_of(message), message.action
    kind = action.WhichOneof("type")
    if kind is None and (verb is Verb.INSERT or message.HasField("action")):
        raise invalid("An entry needs an action.")
    if kind and (kind == "action") == bool(table.profile_id):
        has = "has an" if table.profile_id else "has no"
        raise invalid(f"Table {table.name!r} {has} action profile, so it takes no {kind}.")
    calls: tuple[Call, ...] = ()
    member = group = None
    if kind == "action":
        calls = (_read_direct_call(table, action.action, as_default=False),)
    elif kind == "action_profile_member_id":
        member = action.action_profile_member_id
    elif kind == "action_profile_group_id":
        group = action.action_profile_group_id
    elif kind:
        calls = _read_one_shot(pipeline.profiles[table.profile_id], table, action, extras)
    _check_resources(table, message)
    rates = meters.read_config(message.meter_config) if message.HasField("meter_config") else None
    kept = extras.SerializeToString()
    return TableEntry(table.name, match, priority, calls, member, group, kept, message.idle_timeout_ns, rates)


def parts_kept(verb: Verb, message: p4r.TableEntry) -> Keeps:
    """A MODIFY with an action replaces its whole row. One without changes only the parts that it has.

    Rates are the exception, since the specification has every MODIFY without them take them away.
    """
    if verb is not Verb.MODIFY or message.is_default_action or message.HasField("action"):
        return Keeps.NOTHING
    keeps = Keeps.ACTION
    if not message.idle_timeout_ns:
        keeps |= Keeps.TIMEOUT
    if not (message.metadata or message.controller_metadata):
        keeps |= Keeps.METADATA
    return keeps


def read_match(table: TableInfo, message: p4r.TableEntry) -> tuple[Match, ...]:
    given = {field.field_id: field for field in message.match[: len(table.fields) + 1]}
    if len(given) < len(message.match):
        raise invalid("The match has a field twice, or more fields than its table.")
    match = []
    for field, key in zip(table.fields, table.signature.keys, strict=True):
        part = _read_field(field, given.pop(field.id, None))
        match.append(part if key.mask is None else visible_part(part, key.visible_bits))
    if given:
        raise invalid(f"Table {table.name!r} has no match field with id {min(given)}.")
    return tuple(match)


def names_a_const_row(table: TableInfo, message: p4r.TableEntry) -> bool:
    signature = table.signature
    if message.is_default_action or not signature.const_rows:
        return signature.has_const_entries and not message.is_default_action
    return signature.is_const(read_match(table, message), message.priority)


def require_priority(table: TableInfo, priority: int) -> None:
    if table.signature.has_priorities and priority < 1:
        raise invalid(f"An entry of table {table.name!r} needs a priority above 0.")


def read_priority(table: TableInfo, message: p4r.TableEntry, *, is_new: bool = False) -> int:
    """P4Runtime has no priority 0. An entries file has, and such an entry can be changed but not made."""
    if is_new or message.priority:
        require_priority(table, message.priority)
    if message.priority and not table.signature.has_priorities:
        raise invalid(f"Table {table.name!r} has no ternary, optional or range key, and so no priorities.")
    return message.priority


def read_call(table: TableInfo, message: p4r.Action) -> Call:
    action = table.actions.get(message.action_id)
    if action is None:
        raise invalid(f"Table {table.name!r} has no action with id {message.action_id}.")
    given = {parameter.param_id: parameter.value for parameter in message.params[: len(action.parameters)]}
    if len(given) < len(message.params) or given.keys() != action.parameters.keys():
        raise invalid(f"Action {action.name!r} needs each of parameters {list(action.parameters)} once.")
    arguments = [to_number(given[number], p.bits, p.name) for number, p in action.parameters.items()]
    return Call(action.name, tuple(arguments))


def require_few_members(members: Sized) -> None:
    """Two bytes make a member, so their number is checked before any is looked at."""
    if len(members) > MOST_CALLS:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A group may have {MOST_CALLS} members.")


def read_weights(profile: ProfileInfo, given: list[int]) -> list[int]:
    """Check the weights of a group's members, and return the share of the flows that each gets."""
    if profile.tables[0].has_weights:
        if min(given, default=1) < 1:
            raise invalid("A member's weight must be above 0.")
        return given
    if any(given):
        raise invalid(f"{profile.name!r} has `weights_disallowed`, so a member's weight must be 0.")
    return [1] * len(given)


def group_size(profile: ProfileInfo, weights: list[int]) -> int:
    """Say how much of a group's greatest size its members take."""
    if 0 < profile.max_weight < max(weights, default=1):
        raise invalid(f"A member of {profile.name!r} has a weight of at most {profile.max_weight}.")
    if sum(weights) > MOST_CALLS:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A group's weights may add up to {MOST_CALLS}.")
    return sum(weights) if profile.counts_weights else len(weights)


def no_selector(profile: ProfileInfo) -> GRPCError:
    return invalid(f"Action profile {profile.name!r} has no selector, and so no groups.")


def _read_direct_call(table: TableInfo, message: p4r.Action, *, as_default: bool) -> Call:
    """An action's scope binds entries, and not a profile's members."""
    action = table.actions.get(message.action_id)
    if action and action.scope == (p4i.ActionRef.TABLE_ONLY if as_default else p4i.ActionRef.DEFAULT_ONLY):
        use = "as the default" if as_default else "in an entry"
        raise GRPCError(Status.PERMISSION_DENIED, f"Action {action.name!r} may not be used {use}.")
    return read_call(table, message)


def _read_default(table: TableInfo, verb: Verb, message: p4r.TableEntry) -> DefaultAction:
    if verb is not Verb.MODIFY:
        raise invalid("A default entry always exists, and can only be modified.")
    if message.match or message.priority:
        raise invalid("A default entry has no match and no priority.")
    if table.has_const_default:
        raise GRPCError(Status.PERMISSION_DENIED, f"The default action of table {table.name!r} is const.")
    if message.HasField("action") and not message.action.HasField("action"):
        raise invalid("A default entry takes a plain action.")
    default = DefaultAction(table.name)
    if message.HasField("action"):
        call = _read_direct_call(table, message.action.action, as_default=True)
        default = DefaultAction(table.name, call, _extras_of(message).SerializeToString())
    _check_resources(table, message)
    return default


def _read_field(field: MatchField, given: p4r.FieldMatch | None) -> Match:
    """A field that matches everything must be left out, so that each match has one form."""
    bits, name, ones = field.bits, field.name, (1 << field.bits) - 1
    if given is None:
        if field.kind == "exact":
            raise invalid(f"The match lacks {name}, which is exact.")
        return Range(0, ones) if field.kind == "range" else Masked(0, 0)
    if given.WhichOneof("field_match_type") != field.kind:
        raise invalid(f"{name} is matched as {field.kind}.")
    if field.kind == "range":
        low, high = to_number(given.range.low, bits, name), to_number(given.range.high, bits, name)
        if low > high or (low, high) == (0, ones):
            raise invalid(f"The range of {name} must hold some values and not all.")
        return Range(low, high)
    value, mask = to_number(getattr(given, field.kind).value, bits, name), ones
    if field.kind == "ternary":
        mask = to_number(given.ternary.mask, bits, name)
    elif field.kind == "lpm":
        if not 0 < given.lpm.prefix_len <= bits:
            raise invalid(f"The prefix of {name} has from 1 to {bits} bits.")
        mask = ones ^ (ones >> given.lpm.prefix_len)
    if not mask or value & ~mask:
        raise invalid(f"{name} needs a mask or a prefix that is not empty, and no bits outside it.")
    return Masked(value, mask)


def _check_resources(table: TableInfo, message: p4r.TableEntry) -> None:
    may_time_out = table.hits and not message.is_default_action
    if message.HasField("time_since_last_hit"):
        raise invalid("A write cannot set time_since_last_hit.")
    if message.idle_timeout_ns < 0 or (message.idle_timeout_ns and not may_time_out):
        raise invalid(f"That entry of table {table.name!r} takes no such idle time-out.")
    if message.HasField("meter_config") or message.HasField("meter_counter_data"):
        require_meter(table, message)
        meters.refuse_colour_counts(message)


def require_meter(table: TableInfo, entry: p4r.TableEntry) -> str:
    """Return the name of the direct meter that a message about an entry wants to use."""
    if table.meter is None:
        raise invalid(f"Table {table.name!r} has no direct meter.")
    if entry.is_default_action:
        raise GRPCError(Status.UNIMPLEMENTED, "A direct meter does not measure misses.")
    return table.meter


def _extras_of(message: p4r.TableEntry) -> p4r.TableEntry:
    return p4r.TableEntry(controller_metadata=message.controller_metadata, metadata=message.metadata)


def _read_one_shot(
    profile: ProfileInfo, table: TableInfo, action: p4r.TableAction, extras: p4r.TableEntry
) -> tuple[Call, ...]:
    """Return each action as often as its weight says. All else about the members is added to `extras`."""
    given = action.action_profile_action_set
    first_weights = [each.weight for each in given.action_profile_actions[:2]]
    if not profile.has_selector and first_weights != [int(table.has_weights)]:
        raise no_selector(profile)
    own_semantics = given.SUM_OF_WEIGHTS if profile.counts_weights else given.SUM_OF_MEMBERS
    is_own = given.action_selection_mode in (0, given.HASH) and given.size_semantics in (0, own_semantics)
    if not (given.action_profile_actions and is_own):
        raise GRPCError(
            Status.UNIMPLEMENTED, "A one-shot group needs an action, and the selector's own mode."
        )
    require_few_members(given.action_profile_actions)
    weights = read_weights(profile, [member.weight for member in given.action_profile_actions])
    size = group_size(profile, weights)
    if 0 < profile.max_group_size < size:
        raise invalid(f"A group of {profile.name!r} has a size of at most {profile.max_group_size}.")
    kept = extras.action.action_profile_action_set
    kept.CopyFrom(given)
    calls: list[Call] = []
    for member, weight in zip(kept.action_profile_actions, weights, strict=True):
        calls += [read_call(table, member.action)] * weight
        member.ClearField("action")
    return tuple(calls)


# To a message


def write_row(table: TableInfo, row: Row) -> p4r.TableEntry:
    message = p4r.TableEntry.FromString(row.metadata)
    message.table_id = table.id
    if isinstance(row, DefaultAction):
        message.is_default_action, message.is_const = True, table.has_const_default
        if row.further_calls:
            _write_one_shot(table, row.calls, message.action.action_profile_action_set)
        else:
            write_call(table, row.call or Call("NoAction", ()), message.action.action)
        return message
    write_key(table, row, message)
    message.is_const = table.signature.is_const(row.match, row.priority)
    message.idle_timeout_ns = row.idle_timeout_ns
    if row.member is not None:
        message.action.action_profile_member_id = row.member
    elif row.group is not None:
        message.action.action_profile_group_id = row.group
    elif table.profile_id:
        _write_one_shot(table, row.calls, message.action.action_profile_action_set)
    else:
        write_call(table, row.calls[0], message.action.action)
    return message


def write_without_action(table: TableInfo, row: TableEntry) -> p4r.TableEntry:
    """Return a row as a notification of its time-out has it."""
    message = _extras_of(p4r.TableEntry.FromString(row.metadata))
    message.idle_timeout_ns = row.idle_timeout_ns
    write_key(table, row, message)
    return message


def write_key(table: TableInfo, row: TableEntry, into: p4r.TableEntry) -> None:
    into.table_id = table.id
    into.priority = row.priority
    for field, match in zip(table.fields, row.match, strict=True):
        ones = (1 << field.bits) - 1
        if isinstance(match, Range):
            if (match.low, match.high) != (0, ones):
                written = into.match.add(field_id=field.id).range
                written.low, written.high = to_bytes(match.low), to_bytes(match.high)
        elif match.mask or field.kind == "exact":
            _write_masked(field, match, into.match.add(field_id=field.id))


def write_call(table: TableInfo, call: Call, into: p4r.Action) -> None:
    action = table.actions_by_name.get(call.action)
    if action is not None:  # A P4Info may hide an action that the program or an entries file uses.
        into.action_id = action.id
        for number, argument in zip(action.parameters, call.arguments, strict=True):
            into.params.add(param_id=number, value=to_bytes(argument))


def _write_masked(field: MatchField, match: Masked, into: p4r.FieldMatch) -> None:
    value = to_bytes(match.value)
    if field.kind == "exact":
        into.exact.value = value
    elif field.kind == "lpm":
        into.lpm.value, into.lpm.prefix_len = value, match.mask.bit_count()
    elif field.kind == "optional" and match.mask.bit_count() == field.bits:
        into.optional.value = value
    else:
        into.ternary.value, into.ternary.mask = value, to_bytes(match.mask)


def _write_one_shot(table: TableInfo, calls: tuple[Call, ...], into: p4r.ActionProfileActionSet) -> None:
    """`into` has the members' weights already, unless the row came from a file or over HTTP."""
    members = into.action_profile_actions
    if not members:
        members.extend(p4r.ActionProfileAction(weight=int(table.has_weights)) for _ in calls)
    position = 0
    for member in members:
        write_call(table, calls[position], member.action)
        position += member.weight or 1


# Reading


def passes_filters(found: p4r.TableEntry, wanted: p4r.TableEntry) -> bool:
    """Say whether an entry has all that a read asks for, apart from its table and its match."""
    action_id = wanted.action.action.action_id
    return (
        wanted.priority in (0, found.priority)
        and wanted.controller_metadata in (0, found.controller_metadata)
        and wanted.metadata in (b"", found.metadata)
        and action_id in (0, found.action.action.action_id)
    )
