"""Several orchestrators share one SQLite file, and one of them stops in the middle of a write."""

import contextlib
import sqlite3

from tasuki.errors import UnavailableError
from tasuki.store import open_store
from tasuki.store.election import bid
from tasuki.store.fence import HEAD_KEY
from tests.store.test_term import SILENT
from tests.support.known_issues import KnownIssueError, known_issue


@known_issue("The paused writer keeps the file's only write lock.")
async def test_another_orchestrator_leads_while_the_leader_is_paused_in_a_write(tmp_path):
    path = tmp_path / "store.db"
    async with open_store(f"sqlite:{path}", proxy_name="test") as store:
        await (await bid(store, None, "a", "http://a", timing=SILENT)).resign()
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as paused:
            paused.execute("BEGIN IMMEDIATE")
            head = await store.get(HEAD_KEY)
            try:
                term = await bid(store, head, "b", "http://b", timing=SILENT)
            except UnavailableError as error:
                if "database is locked" not in str(error):
                    raise
                raise KnownIssueError from error
        await term.resign()
