"""A splitter's memos save work, change no answer, stay within their room, and are not shared."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import signal
import time
from copy import deepcopy
from dataclasses import replace
from functools import partial
from itertools import islice, pairwise
from random import Random
from uuid import uuid4

import pytest

from tasuki import p4
from tasuki.control.compiling.builds import compile_version
from tasuki.control.compiling.head_start import begin_compiling
from tasuki.control.compiling.request import read_request
from tasuki.control.pool.workers import Workers
from tasuki.emulator.engine import Segment
from tasuki.errors import InputError
from tasuki.fabric import dump_service
from tasuki.p4c import has_p4c
from tasuki.rollout import Compiled, CompileJob
from tasuki.split import Limits, search
from tasuki.values.memo import Memos, leave, recall, take_what_was_left, without_memo
from tasuki.workload import FAMILIES, RMT, clos
from tasuki.workload.families import FamilyTenant
from tests.split.test_rewording import SERVICE
from tests.support.waiting import until

LIMITS = Limits(replace(RMT, stages=6), 1000)
OUT_OF_TIME_S = -1000
"""A search whose time is long up does the same steps on any machine."""


def documents(family: str, count: int) -> list[dict]:
    tenant = FamilyTenant("tenant", SERVICE, 50, tuple(range(count)), 0)
    return [
        {
            "program": json.loads(version.files.get(".json") or p4.dump_program(version.program)),
            "entries": json.loads(p4.dump_entries(version.entries, version.program)),
            **dump_service(SERVICE),
        }
        for version in islice(FAMILIES[family].versions(tenant, clos(), Random(3)), count)
    ]


def compiled(document: dict, last: Compiled | None, target=Segment, on_draft=None):
    request = read_request("a", json.dumps(document).encode())
    job = CompileJob("a@0", "a", 1, request.digest, LIMITS, (last.build,) if last else (), OUT_OF_TIME_S)
    try:
        return compile_version(job, request, last.blobs if last else {}, target, on_draft=on_draft)
    except InputError as error:
        return str(error)


compiled_without_a_memo = without_memo()(compiled)


def compile_with_and_without_a_memo(versions) -> list:
    memos, last, outcomes = Memos(1 << 30), None, []
    for document in versions:
        with memos.of("a"):
            outcomes.append(compiled(document, last))
        is_equal = outcomes[-1] == compiled(document, last)
        assert is_equal, f"version {len(outcomes)}"
        last = outcomes[-1] if isinstance(outcomes[-1], Compiled) else last
    assert len(last.build.programs) > 1
    return outcomes


@pytest.mark.parametrize("family", ["modular", "tangled", "chains"])
def test_random_edits_compile_to_the_same_bytes_with_a_memo_and_without(family):
    if FAMILIES[family].needs_p4c and not has_p4c():
        pytest.skip("needs p4c-bm2-ss on PATH")
    versions = documents(family, 3 if FAMILIES[family].needs_p4c else 8)
    outcomes = compile_with_and_without_a_memo([*versions, versions[0]])
    assert len({each.build.source for each in outcomes}) > 1


def slight_edits(document: dict):
    """Change the document again and again, each time in one thing that a careless comparison would miss."""
    program, rows = document["program"], document["entries"]["table_entries"]
    row = next(row for row in rows if row.get("match") and row["action_params"])
    table = next(t for each in program["pipelines"] for t in each["tables"] if t["name"] == row["table"])
    action = next(
        a for a in program["actions"] if a["id"] in table["action_ids"] and a["name"] == row["action_name"]
    )
    ethernet = next(header["header_type"] for header in program["headers"] if header["name"] == "ethernet")
    fields = next(each["fields"] for each in program["header_types"] if each["name"] == ethernet)
    yield document
    fields[0], fields[1] = fields[1], fields[0]
    yield document
    table["support_timeout"], row["idle_timeout_ns"] = True, 10**9
    yield document
    row["idle_timeout_ns"] *= 2
    yield document
    table["max_size"] -= 1
    yield document
    parameter = action["runtime_data"][0]
    row["action_params"][parameter["name"]] ^= 1
    yield document
    parameter["bitwidth"] += 1
    yield document
    row["action_params"][parameter["name"]] = (1 << parameter["bitwidth"]) - 1
    yield document
    parameter["bitwidth"] -= 1
    yield document


def test_a_memo_misses_no_slight_edit():
    *accepted, refused = compile_with_and_without_a_memo(slight_edits(documents("modular", 1)[0]))
    assert len({(each.build.programs, each.build.catalog) for each in accepted}) == len(accepted)
    assert "does not fit" in refused


def begin_ahead(document: dict, last: Compiled, limits: Limits = LIMITS) -> None:
    begin_compiling(
        "a", json.dumps(document).encode(), "", last.blobs[last.build.split], limits, OUT_OF_TIME_S
    )


@pytest.mark.parametrize("family", ["modular", "tangled", "chains"])
def test_a_head_start_changes_no_result_even_if_it_was_for_another_document(family):
    if FAMILIES[family].needs_p4c and not has_p4c():
        pytest.skip("needs p4c-bm2-ss on PATH")
    first, *edits = documents(family, 3 if FAMILIES[family].needs_p4c else 6)
    last, memos = compiled(first, None), Memos(1 << 30)
    for document in edits:
        expected = compiled(document, last)
        for begun in (document, edits[0], edits[-1]):
            with memos.of("a"):
                begin_ahead(begun, last)
            with memos.of("a"):
                is_equal = compiled(document, last) == expected
            assert is_equal
        last = expected


def test_a_head_start_is_not_used_for_a_slightly_different_document():
    versions, memos = [deepcopy(each) for each in slight_edits(documents("modular", 1)[0])], Memos(1 << 30)
    last = compiled(versions[0], None)
    for begun, document in pairwise(versions):
        with memos.of("a"):
            begin_ahead(begun, last)
        with memos.of("a"):
            is_equal = compiled(document, last) == compiled_without_a_memo(document, last)
        assert is_equal


@pytest.mark.parametrize(
    ("supposed", "searches"), [(LIMITS, 0), (replace(LIMITS, max_segments=40), 1)], ids=["same", "other"]
)
def test_an_edit_uses_up_its_head_start_if_that_had_the_same_limits(monkeypatch, supposed, searches):
    (document,), memos, solved, solve = documents("modular", 1), Memos(1 << 30), [], search.solve
    last = compiled(document, None)
    document["program"]["pipelines"][0]["tables"][0]["max_size"] += 1
    with memos.of("a"):
        begin_ahead(document, last, supposed)
    monkeypatch.setattr(search, "solve", lambda *given, **more: solved.append(1) or solve(*given, **more))
    for expected in (searches, searches + 1):
        with memos.of("a"):
            compiled(document, last)
        assert len(solved) == expected


def test_an_edit_of_entries_compiles_no_segment_again():
    (document,), memos, tried = documents("modular", 1), Memos(1 << 30), []

    def target(program):
        tried.append(program)
        return Segment(program)

    with memos.of("a"):
        first = compiled(document, None, target)
    with memos.of("a"):
        second = compiled(document | {"entries": {}}, first, target)
    assert second.build.banks != first.build.banks
    assert len(tried) == len(first.build.programs)


def token(subject: object = "subject", size_bytes: int = 0) -> tuple[int, object]:
    """Return this process's id, and a value that is new unless it is recalled."""
    return os.getpid(), recall("step", subject, (), uuid4, size_bytes=size_bytes)


def test_the_memos_used_longest_ago_make_room_and_one_that_is_too_large_displaces_none():
    memos = Memos(most_bytes=10 << 20)

    def job(owner, size_bytes=1 << 20):
        with memos.of(owner):
            return token(size_bytes=size_bytes)

    busy, quiet = job("busy"), job("quiet")
    for owner in range(600):
        job(owner)
        assert job("huge", 20 << 20) != job("huge", 20 << 20)
        assert job("busy") == busy
        assert memos.size_bytes <= 10 << 20
    assert job("quiet") != quiet


def test_a_memo_forgets_what_later_versions_do_not_use():
    memos = Memos(1 << 30)
    for version in range(50):
        with memos.of("a"):
            token(version, size_bytes=1 << 20)
    assert memos.size_bytes < 4 << 20


async def test_a_deployment_returns_to_its_own_memo_and_does_without_one_that_is_lost():
    with contextlib.closing(Workers(clos(), preload=[], splitters=2)) as workers:
        await until(lambda: workers.idle_splitters == 2)  # A prompt one goes before a warm one.
        run = partial(workers.run, token)
        owners = [("ann", "a@1"), ("bob", "a@1"), ("ann", "b@2"), (None, "a@1")]
        tokens = [await run(tenant, deployment=name) for tenant, name in owners]
        assert len(set(tokens)) == len(owners)
        assert [await run(tenant, deployment=name) for tenant, name in owners] == tokens
        os.kill(tokens[0][0], signal.SIGKILL)
        await until(lambda: tokens[0][0] not in [child.pid for child in multiprocessing.active_children()])
        await asyncio.sleep(0.01)  # The event loop reads the end of its socket.
        assert await run("ann", deployment="a@1") not in tokens


async def test_a_head_start_leaves_a_splitter_idle_and_hands_its_memo_to_the_next_job():
    with contextlib.closing(Workers(clos(), preload=[], splitters=2)) as workers:
        await until(lambda: workers.idle_splitters == 2)
        if (head_start := workers.head_start(partial(leave_process_id, 0.3), "ann", "a@1")) is None:
            pytest.skip("With one prompt splitter no edit gets a head start.")
        assert workers.head_start(partial(leave_process_id, 0), "bob", "b@1") is None
        reader = await workers.run(os.getpid, "ann", deployment="a@1")
        await head_start.hand_over()
        assert await workers.run(partial(take_what_was_left, ()), "ann", deployment="a@1") not in (
            None,
            reader,
        )


def leave_process_id(after_s: float) -> None:
    time.sleep(after_s)
    leave((), os.getpid(), size_bytes=0)
