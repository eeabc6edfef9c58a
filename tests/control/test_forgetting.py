"""What the leader forgets of counts by itself, and when."""

from types import SimpleNamespace

import msgspec
import pytest

from tasuki.control import forgetting
from tasuki.entries import Contents, Schema, View
from tasuki.errors import ConflictError
from tests.support.cluster import program


async def test_nothing_is_swept_while_a_version_does_not_say_which_rows_count():
    async def read_each(_deployment, pick):
        return [pick(View(Schema.decode(msgspec.msgpack.encode(stored)), Contents()))]

    present = msgspec.msgpack.decode(Schema.of(program()).encoded)
    stored = {key: present[key] for key in ("tables", "profiles", "defaults")}  # as 0.3.0 did
    leader = SimpleNamespace(entries=SimpleNamespace(read_each=read_each), checkpoints=None)
    with pytest.raises(ConflictError):
        await forgetting.sweep(leader, None)
