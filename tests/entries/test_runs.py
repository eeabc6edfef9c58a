"""Rows that are read and decided in runs come out just as they do one by one."""

import json
from dataclasses import replace
from random import Random

import pytest
from finsy.proto import p4r

from tasuki import p4
from tasuki.entries import Contents, ItemKind, Rejection, Schema, Space, Update, Verb, items, read_write
from tasuki.entries.documents import read_runs
from tasuki.entries.items import Body, encode_body, unpack
from tasuki.entries.runs import UpdateRun, read_updates
from tasuki.errors import InputError
from tasuki.p4 import KeySignature, Parameter, TableSignature
from tasuki.p4runtime import tables
from tasuki.p4runtime.pipeline import ActionInfo, MatchField, TableInfo
from tasuki.p4runtime.runs import _form_of
from tasuki.writes import Write
from tasuki.writes.deployment import _apply_all
from tasuki.writes.versions import JointTransaction, VersionEntries

ACTIONS = {"in.set": (Parameter("port", 9), Parameter("to", 128)), "in." + "long" * 10: ()}
ROUTE_KEYS = KeySignature("vrf", "exact", 48), KeySignature("to", "lpm", 128)
RULE_KEYS = KeySignature("a", "ternary", 32), KeySignature("b", "range", 70), KeySignature("c", "lpm", 32)
ROUTES = TableSignature("routes", ROUTE_KEYS, ACTIONS, 12, False, False, False, False, has_idle_timeouts=True)
RULES = TableSignature("rules", RULE_KEYS, ACTIONS, 12, True, False, False, False)
SCHEMA = Schema({"routes": ROUTES, "rules": RULES})
ODD_VALUES = [
    -1,
    1.0,
    True,
    None,
    [],
    "",
    "01",
    "0X1",
    "1_0",
    "1.2.3",
    "01.2.3.4",
    "1:2:3:4:5:6",
    "1:2:3:4:5:",
]
ODD_VALUES += [
    "10.0.0.1",
    "1.2.3.256",
    "aa:BB:0c:dd:ee:ff",
    "2001:db8::1",
    "::",
    "::1.2.3.4",
    "1::2::3",
    " 1",
]
ODD_VALUES += ["1:2:3:4:5:6:7:8", "1:2:3:4:5:6:7::", "00001::", "1.2.3.4.", "0x", 1 << 128]


def some_number(random: Random, bits: int) -> int:
    return random.getrandbits(random.randint(0, bits + (random.random() < 0.3)))


def json_row(random: Random) -> dict:
    def value(bits: int):
        number = some_number(random, bits)
        return random.choice([number] * 6 + [hex(number), str(number), random.choice(ODD_VALUES)])

    def match(key: KeySignature):
        second = random.randint(0, key.bits + 1) if key.kind == "lpm" else value(key.bits)
        forms = [value(key.bits), [value(key.bits)], [value(key.bits), second]]
        return random.choice([*forms, *[forms[0 if key.kind == "exact" else 2]] * 20])

    table, action = random.choice([ROUTES, RULES]), random.choice(list(ACTIONS))
    row = {
        "table": table.name,
        "match": {key.name: match(key) for key in table.keys if random.random() < 0.9},
        "action_name": random.choice([action, action[3:]]),
        "action_params": {p.name: value(p.bits) for p in ACTIONS[action] if random.random() < 0.98},
        "priority": some_number(random, 31),
        "idle_timeout_ns": random.choice([0, 0, some_number(random, 63)]),
    }
    return dict(random.sample(list(row.items()), random.choice([5, 6, 6, 6])))


def damaged(text: bytes, random: Random) -> bytes:
    at = random.randrange(len(text))
    other = random.choice([b"", random.randbytes(1), text[at : at + random.randint(2, 30)]])
    return text[:at] + other + text[at + 1 :] if random.random() < 0.3 else text


def test_the_native_reader_of_json_rows_agrees_with_python_or_declines():
    random, read = Random(1), 0
    for _ in range(10_000):
        written = json.dumps(
            {random.choice(list(Verb)).value: [json_row(random)]}, indent=random.choice([None, 1])
        )
        document = damaged(written.encode(), random)
        if runs := read_runs(document, SCHEMA):
            assert [each for run in runs for each in run.updates()] == read_write(document, SCHEMA), document
            read += 1
    assert read > 1500


@pytest.mark.parametrize("twice", [b'"table": "routes", ', b'"vrf": 1, ', b'"port": 1, '])
def test_a_key_that_a_row_repeats_is_not_read_natively(twice):
    row = b'{"table": "routes", "match": {"vrf": 1, "to": [0, 0]}, "action_name": "set", '
    document = b'{"insert": [%b"action_params": {"port": 1, "to": 2}}]}' % row
    assert read_runs(document, SCHEMA)
    assert read_runs(document.replace(twice, twice * 2), SCHEMA) is None
    with pytest.raises(InputError, match="twice"):
        read_runs(document[:-1] + b"," + document[1:], SCHEMA)


def message_table(signature: TableSignature, number: int) -> TableInfo:
    fields = tuple(MatchField(n, key.name, key.kind, key.bits) for n, key in enumerate(signature.keys, 1))
    actions = {
        n: ActionInfo(n, name, dict(enumerate(ACTIONS[name], 1)), 0) for n, name in enumerate(ACTIONS, 1)
    }
    return TableInfo(
        number, signature, fields, actions, 0, None, None, "hits" * signature.has_idle_timeouts or None
    )


def update_message(random: Random, table: TableInfo) -> bytes:
    def value(bits: int, mask: int = -1) -> bytes:
        number = some_number(random, bits) & mask
        return number.to_bytes((number.bit_length() + 7) // 8 + (random.random() < 0.5))

    update = p4r.Update(type=random.randint(1, 3))
    entry = update.entity.table_entry
    entry.table_id, entry.idle_timeout_ns = table.id, random.choice([0, 0, 0, 0, 0, 5, -1])
    entry.priority = random.choice([table.signature.has_priorities * 7] * 10 + [0, 1, -1])
    for field in random.sample(table.fields, len(table.fields) - (random.random() < 0.2)):
        length, mask = random.randint(0, field.bits), random.getrandbits(field.bits)
        given = {
            "exact": {"value": value(field.bits)},
            "lpm": {"value": value(field.bits, -1 << field.bits - length), "prefix_len": length},
            "ternary": {"value": value(field.bits, mask), "mask": mask.to_bytes(16)},
            "range": {"low": value(8), "high": value(field.bits)},
        }
        entry.match.add(field_id=field.id, **{field.kind: given[field.kind]})
    entry.action.action.action_id = random.choice(list(table.actions))
    for number, parameter in table.actions[entry.action.action.action_id].parameters.items():
        entry.action.action.params.add(param_id=number, value=value(parameter.bits))
    return update.SerializeToString()


def test_the_native_reader_of_update_messages_agrees_with_python_or_declines():
    random, read, by_id = Random(1), 0, {1: message_table(ROUTES, 1), 2: message_table(RULES, 2)}
    forms = {table.name: _form_of(table) for table in by_id.values()}
    for _ in range(10_000):
        encoded = damaged(update_message(random, by_id[random.randint(1, 2)]), random)
        (run,) = read_updates([encoded], forms)
        if isinstance(run, UpdateRun):
            update = p4r.Update.FromString(encoded)
            entry, verb = update.entity.table_entry, Verb[p4r.Update.Type.Name(update.type)]
            expected = SCHEMA.check(Update(verb, tables.read_row(None, by_id[entry.table_id], verb, entry)))
            assert list(run.updates()) == [expected]
            row = unpack(run.space, expected.key, expected.body or encode_body(Body((), ())), SCHEMA.tables)
            assert SCHEMA.check(Update(run.verb, row)) == expected
            read += 1
    assert read > 1500


def outcome_of(parts, contents: Contents, is_atomic: bool, order: int):
    smaller = Schema({"routes": replace(ROUTES, max_size=10)})
    transaction = JointTransaction(
        VersionEntries("", SCHEMA, 1, contents), [VersionEntries("", smaller, 1, contents)]
    )
    steps = _apply_all(Write(parts, is_atomic), transaction, order)
    with pytest.raises(StopIteration) as end:
        while True:
            next(steps)
    rejections: dict[int, Rejection] = end.value.value
    if is_atomic and rejections:
        list(transaction.roll_back())
    last_changes = {each.key: each.value for own in transaction.changes().get(1, {}).values() for each in own}
    return rejections, last_changes, contents.spaces, contents.size_bytes


def test_runs_are_decided_as_their_updates_would_be_one_by_one():
    random, space, in_runs, singly = Random(1), Space(ItemKind.ROW, "routes"), Contents(), Contents()

    def some_run() -> UpdateRun:
        verb, numbers = random.choice(list(Verb)), random.choices(range(20), k=random.randint(1, 3))
        keys = [items.row_key([p4.Masked(n, (1 << 48) - 1), p4.Masked(0, 0)], 0) for n in numbers]
        bodies = [items.encode_body(items.Body((), (("in.set", (random.randrange(300), 0)),))) for _ in keys]
        return UpdateRun(verb, space, keys, [] if verb is Verb.DELETE else bodies)

    for revision in range(3000):
        runs, is_atomic = [some_run() for _ in range(random.randint(1, 8))], random.random() < 0.5
        updates = [each for run in runs for each in run.updates()]
        expected = outcome_of(updates, singly, is_atomic, revision << 24)
        assert outcome_of(runs, in_runs, is_atomic, revision << 24) == expected
