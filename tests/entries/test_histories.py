"""The merge and the record of writes do what the manual says, however a log is compacted."""

import itertools
import json

import pytest

from tasuki.control.compiling.builds import catalog_of
from tasuki.entries import Catalog, Contents, read_write
from tasuki.entries.items import FIRST_WRITTEN_ORDER
from tasuki.entries.written import SCHEMAS
from tasuki.writes import log
from tasuki.writes.replaying import finished
from tasuki.writes.versions import JointTransaction, VersionEntries
from tests.entries.in_memory import run_history
from tests.support.p4runtime import document
from tests.support.programs.lab import Shape, route


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_writes_edits_and_undos_agree_with_the_model(first_seed):
    for seed in range(first_seed, first_seed + 50):
        run_history(seed, steps=25)


def test_rows_that_come_and_go_behind_a_pause_leave_nothing_in_the_log_that_serves():
    serving, held = (
        Catalog.decode(catalog_of("app", document(1, **Shape(key_bits=bits).keys()))) for bits in (8, 16)
    )
    older = VersionEntries("", serving.schema, 1, Contents(), number=1, serves=True)
    transaction = JointTransaction(VersionEntries("", held.schema, 2, Contents(), number=2), [older])
    for key, section in itertools.product(range(20), ("insert", "modify", "delete")):
        (update,) = read_write(json.dumps({section: [route(key, 5)]}).encode(), held.schema)
        assert finished(transaction.apply(update, FIRST_WRITTEN_ORDER)) is None
    (record,) = log.compact([log.record_of(1, transaction.changes()[1])])
    assert (
        list(record.changes) == [space for space, kept in older.contents.spaces.items() if kept] == [SCHEMAS]
    )
