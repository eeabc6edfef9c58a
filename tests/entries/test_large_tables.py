"""Rows in chunks mean what they do one by one: in a document, in a merge, and in a switch's bank."""

import json
from functools import cache
from random import Random

import msgspec
import pytest

from tasuki import p4
from tasuki.client.chunks import with_chunks_named
from tasuki.control.compiling.file_rows import list_chunks, load_chunked_entries
from tasuki.emulator.engine import Segment
from tasuki.entries import Catalog, Contents, ContentsView, ItemKind, Schema, Space, banks, items
from tasuki.entries.drift import drift_from
from tasuki.entries.edits import EntriesEdit, Mode
from tasuki.entries.large_files import (
    StoredDocument,
    as_sent,
    chunks_in,
    take_chunks_out,
    to_store,
    with_texts,
)
from tasuki.entries.packed import Chunk, PackedItems, PackedRows
from tasuki.errors import InputError
from tasuki.inputs import plain_entries, plain_request
from tests.support.merging import finish, merged
from tests.support.programs.large_tables import large_program, rows
from tests.support.programs.oversized import frame, row, shown_in

COUNT = 24_000
BIG = Space(ItemKind.ROW, "big")
PROGRAM = large_program(30_000, "lpm")
MANY = rows(range(COUNT), "lpm")


def body_of(given: list, **options) -> bytes:
    return json.dumps({"entries": {"table_entries": given}, "ports": []}, **options).encode()


def loaded(given: list, program: p4.Program = PROGRAM) -> p4.Entries:
    document, texts = to_store(body_of(given), plain_request)
    outline, listed = take_chunks_out(msgspec.json.decode(document, type=dict[str, msgspec.Raw])["entries"])
    return load_chunked_entries(outline, with_texts(listed.chunks, texts), program)


@cache
def mixed_entries() -> tuple[p4.Entries, p4.Entries]:
    """Return the entries of a file that also has unusual rows: loaded in chunks, and one by one."""
    default = {"table": "big", "default_action": True, "action_name": "show", "action_params": {"mark": 5}}
    unusual = [row([40_000, 16], -1), row([1 << 15, 2], 7, _note="a"), default, row([40_192, 8], 9.0)]
    given = [*MANY[:100], *unusual, *MANY[100:], row([0, 1], 3, idle_timeout_ns=9)]
    whole = plain_entries(json.loads(json.dumps({"table_entries": given}).replace("9.0", "9")))
    return loaded(given), p4.load_entries(whole, PROGRAM)


@pytest.mark.parametrize("indent", [None, 1])
def test_a_stored_document_is_given_back_as_it_was_sent(indent):
    stored = to_store(body := body_of(MANY, indent=indent), plain_request)
    assert len(stored.texts) < len(body) / 5 and len(stored.document) < len(body) / 500
    assert b"".join(as_sent(stored)) == body


def test_an_edit_sends_only_the_chunk_that_has_changed():
    many = MANY * 4
    earlier, body = to_store(body_of(many), plain_request), body_of([*many[:9], row(1, 1), *many[9:]])
    shorter = with_chunks_named(body, list_chunks(earlier.document).chunks)
    stored = to_store(shorter, plain_request, earlier)
    assert len(shorter) < len(body) / 4
    assert b"".join(as_sent(stored)) == body
    assert chunks_in(stored.document)[1:] == chunks_in(earlier.document)[1:]
    with pytest.raises(InputError, match="no chunk of the version"):
        to_store(shorter, plain_request, StoredDocument(b"{}"))


def test_names_of_chunks_cannot_add_up_to_more_than_a_deployment_may_have():
    earlier = to_store(body_of(MANY), plain_request)
    with pytest.raises(InputError, match="a deployment may have"):
        to_store(body_of([chunks_in(earlier.document)[0].name] * 5000), plain_request, earlier)
    with pytest.raises(InputError, match="Expected `array`"):
        to_store(earlier.document, plain_request)


def test_more_than_ten_million_rows_are_refused_before_any_is_read():
    with pytest.raises(InputError, match="10,000,001 rows, and a deployment may have 10,000,000"):
        to_store(b'{"entries": {"table_entries": [%b{}]}}' % (b"{}," * 10_000_000), plain_request)


def test_chunks_load_as_the_whole_file_would():
    packed, whole = (each.of("big") for each in mixed_entries())
    assert isinstance(packed.rows, PackedRows)
    assert (tuple(packed.rows), packed.default) == (whole.rows, whole.default)
    assert packed.rows[-1].idle_timeout_ns == 9


@pytest.mark.parametrize(
    "last",
    [
        [MANY[7]],
        [row([7, 16], -1)],
        [row([7, 17], 1)],
        [MANY[0] | {"table": "bog"}],
        rows(range(COUNT, 30_001), "lpm"),
    ],
)
def test_a_fault_among_chunks_is_worded_as_in_a_whole_file(last):
    with pytest.raises(InputError) as expected:
        p4.load_entries({"table_entries": MANY + last}, PROGRAM)
    with pytest.raises(InputError) as found:
        loaded(MANY + last)
    assert str(found.value) == str(expected.value)


def test_a_packed_bank_treats_and_counts_packets_as_any_other():
    outcomes = []
    for entries in mixed_entries():
        segment = Segment(PROGRAM)
        runner = segment.bind(segment.load_bank(banks.load_bank(banks.dump_bank(entries, PROGRAM), PROGRAM)))
        shown = [shown_in(runner.process(1, frame(key)).frame) for key in range(0, 1 << 16, 8)]
        interpreter = p4.Interpreter(PROGRAM, entries)
        met = [interpreter.look_up(PROGRAM.tables()["big"], (key,)) for key in (9, 30_000, 40_200, 60_000)]
        outcomes.append((shown, segment.counters(), met))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize(("changed", "fits"), [(6000, True), (6001, False)])
def test_two_packed_banks_share_their_equal_rows(changed, fits):
    edited = rows(range(changed), "lpm", mark=65_535) + MANY[changed:]
    assert banks.fit_together(PROGRAM, *(banks.dump_bank(loaded(r), PROGRAM) for r in (MANY, edited))) is fits


def test_a_catalog_and_a_bank_from_before_chunks_open_whole():
    _, whole = mixed_entries()
    catalog = Catalog.of(PROGRAM, Schema.of(PROGRAM), whole)
    assert Catalog.decode(msgspec.msgpack.encode({"schema": catalog.schema, "base": catalog.base})) == catalog
    assert banks.load_bank(p4.dump_entries(whole, PROGRAM), PROGRAM) == whole


@pytest.mark.parametrize("mode", [Mode.MERGE, Mode.UNDO])
def test_a_merge_that_looks_only_at_changed_rows_agrees_with_the_full_one(mode, monkeypatch):
    random, schema, patched = Random(1), Schema.of(large_program(10)), 0

    def some_rows(order: int = 0) -> dict:
        keys = random.sample(range(12), random.randint(1, 10))
        entries = (
            p4.Entry((p4.Masked(k, 0xFFFF),), (p4.Call("show", (random.randrange(2),)),)) for k in keys
        )
        return dict(items.item_of(entry, order) for entry in entries)

    def some_file() -> Catalog:
        return Catalog(schema, {BIG: PackedItems(Chunk.of([k], [v]) for k, v in some_rows().items())})

    def bodies(held) -> dict:
        return {key: items.body_in(value) for key, value in held.items() if value}

    for _ in range(500):
        last, file, present = some_file(), some_file(), some_rows(random.choice([0, 1 << 30]))
        outcomes = []
        for fewest in (100, 1):
            monkeypatch.setattr("tasuki.entries.packed.FEWEST_PACKED_ROWS", fewest)
            found = merged(last, Contents({BIG: present}), EntriesEdit(mode, file, file, last))
            outcomes.append(
                (found.misfits, bodies(found.result.spaces[BIG]), found.discarded, found.set_aside)
            )
        assert outcomes[0] == outcomes[1]
        if found.patched:
            log = dict.fromkeys(last.base[BIG]) | present
            kept = {key: value for key, value in log.items() if key not in found.patched[BIG]}
            rewritten = {each.key: each.value for each in found.rewritten.get(BIG, ())}
            assert bodies({**found.catalog.base[BIG], **kept, **rewritten}) == outcomes[0][1]
            patched += 1
    assert patched > 400


def test_a_copy_for_a_replay_costs_its_tenant_far_less_than_a_listing():
    view = ContentsView(Schema.of(PROGRAM), Contents({BIG: {b"%d" % key: b"" for key in range(COUNT)}}))
    view.copy()
    assert 0 < view.listed < COUNT / 100


def test_the_drift_of_a_table_in_chunks_counts_no_row_that_was_only_inserted_again():
    entries = [p4.Entry((p4.Masked(key, 0xFFFF),), (p4.Call("show", (key % 2,)),)) for key in range(5)]
    given = [items.item_of(entry, 0) for entry in entries]
    file = Catalog(Schema.of(large_program(10)), {BIG: PackedItems(Chunk.of([k], [v]) for k, v in given[:4])})
    present = dict([items.item_of(entries[1], 1 << 30), (given[2][0], given[1][1]), *given[3:]])
    drift = finish(drift_from(file, file, Contents({BIG: present}), {BIG}))
    assert drift == {"big": {"missing": 1, "changed": 1, "added": 1}}
