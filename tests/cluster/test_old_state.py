"""A state folder from before stored records had a schema version still opens, with all that it held.

`unversioned_state` was written by that Tasuki, and is never to be written again. It holds the tenant acme and
two versions of its `app`; `held`, paused with its second version waiting; and a drained spine.
"""

import lzma
import shutil
import socket
from pathlib import Path

import msgspec
import pytest

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.control.persistence import schema
from tasuki.errors import ConflictError
from tasuki.forwarding import Deliver, Forward, RouteEntry, Run
from tasuki.rollout.model.generation_records import BufferingGroup
from tests.support.cluster import FABRIC, Rig, body, entries
from tests.support.programs import samples
from tests.support.waiting import eventually

WRITTEN = Path(__file__).parent / "unversioned_state"
ACME_TOKEN = "tenant-VSJeWg2BrqQ-T3ABNyFZcHJ6kW-IcfNGasV41pf1B-w"
FRAME = samples.frame(a=1, rest=bytes(45))


def unpack_state(folder):
    (folder / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", folder)


def mark_of(rig, name, vni):
    """Send packets until the deployment's register shows which version's entries they met."""

    def latest():
        rig.send(vni, FRAME)
        return any(register.cells for register in rig.client.registers(name))

    eventually(latest)
    return rig.client.registers(name)[0].cells[3]


def test_a_folder_with_no_schema_version_resumes_with_everything_in_it(tmp_path):
    unpack_state(tmp_path)
    with running_cluster(FABRIC, tmp_path, orchestrators=2) as cluster, Client.from_state(tmp_path) as client:
        rig = Rig(cluster, client)
        assert mark_of(rig, "acme.app", 2000) == 8
        assert mark_of(rig, "held", 3000) == 5
        eventually(lambda: client.maintenance("spine").state == "ready")
        assert client.apply("held", body(3000, mark=6, size=32), idempotency_key="held-2").version == 2
        client.resume("held")
        client.wait_until_live("held", 2)

        with (
            Client.from_state(tmp_path, token=ACME_TOKEN) as tenant,
            socket.socket(type=socket.SOCK_DGRAM) as host,
        ):
            assert [each.name for each in tenant.deployments()] == ["acme.app"]
            assert tenant.explain("app").segments
            tenant.write("app", modify=entries(4)["table_entries"][-1:])
            eventually(lambda: mark_of(rig, "acme.app", 2000) == 4)
            tenant.wait_until_live("app", tenant.restore("app", 1).version)
            host.bind(("127.0.0.1", 0))
            host.settimeout(60)
            rig.deploy("acme.app", 2000, mark=9, size=48, deliver_to="{}:{}".format(*host.getsockname()))
            rig.send(2000, FRAME)
            assert int.from_bytes(host.recv(2000)[8:][5:13]) == 9


def test_a_store_from_a_later_tasuki_is_refused_and_not_guessed_at():
    with pytest.raises(ConflictError, match="newer Tasuki"):
        schema.migration({schema.VERSION_KEY: b"%d" % (schema.VERSION + 1)})


def test_a_store_is_migrated_once():
    assert schema.migration(schema.migrated({"serial": b"7"})) == {}


def test_routes_that_were_stored_with_ranks_open_without_them():
    run, ranked = ["Run", 1, 0, False, 0, []], ["Run", 1, 0, False, 0, [7, 2]]
    entries = [[action, {}, [], False, 2] for action in (run, ranked, ["Deliver", 2, [7, 2]], ["Forward"])]
    wait = {"node": "s", "entry": 0, "group": 0, "goal": ranked, "holds_ports": True}
    old = {"routing": {"entries": {"s": entries}}, "waits": [wait], "stage": "pending", "release": None}
    stored = schema.migrated({schema.VERSION_KEY: b"4", "generations/9": msgspec.msgpack.encode(old)})
    new = msgspec.msgpack.decode(stored["generations/9"])
    actions = [Run(1), Run(1, is_resumed=True), Deliver(2), Forward()]
    opened = new["routing"]["entries"]["s"]
    assert msgspec.convert(opened, list[RouteEntry]) == [RouteEntry(each, {}, ()) for each in actions]
    assert {len(entry) for entry in opened} == {4}
    assert msgspec.convert(new["waits"], list[BufferingGroup]) == [BufferingGroup("s", 0, 0, Run(1))]
