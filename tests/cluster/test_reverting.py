"""A restore says what it takes back. It revives no token, and gives no number twice."""

import pytest

from tasuki.errors import ConflictError
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.cluster.test_backups import store
from tests.support.cluster import body, running_rig


def test_a_restore_lists_what_it_reverts_and_keeps_what_was_told(tmp_path):
    backup = tmp_path / "backup"
    with running_rig(tmp_path / "state") as rig:
        client = rig.client
        leaked, of_removed = rig.add_tenant("acme", 7000), rig.add_tenant("gone", 8000)
        for name, vni in ("app", 100), ("deleted", 200), ("same", 300):
            rig.deploy(name, vni)
        assert store(rig, "backup", backup).returncode == 0
        assert "takes back no version" in store(rig, "restore", backup, "--dry-run").stdout

        fresh = rig.add_tenant("acme", 7000, most_deployments=3)
        client.remove_tenant("gone")
        rig.deploy("app", 110)
        rig.deploy("deleted", 210)
        client.delete("deleted")
        rig.deploy("later", 400)
        rows = client.entries("same").table_entries
        revision = client.write("same", delete=rows[:1]).revision

        listed = store(rig, "restore", backup, "--dry-run")
        assert [line.partition(" at 20")[0] for line in listed.stdout.splitlines()[1:]] == [
            "  app goes from version 2 to the backup's version 1.",
            "    version 2, by operator",
            "  later is removed, with its versions up to 1.",
            "    version 1, by operator",
            "  deleted comes back, at version 1.",
            "  Tenant acme gets the backup's rights.",
            "  Tenant gone comes back with no token. Give it one with `tasuki tenant rotate gone`.",
            f"  same loses its writes after revision 0, up to {revision}.",
        ]
        assert client.deployment("app").version == 2
        assert store(rig, "restore", backup, "--yes").stdout.startswith(listed.stdout + "Restored")

        for name in ("app", "deleted", "same"):
            client.wait_until_live(name, 1)
        for token, status in (leaked, 401), (of_removed, 401), (fresh, 200):
            with rig.http(token) as http:
                assert http.get("/v1/caller").status_code == status
        assert {"deleted", "reverted", "tenant_removed"} <= {e.kind for e in client.events(audited=True)}
        with rig.http() as http:
            rollouts = http.get("/v1/rollouts").json()
        assert [each["version"] for each in rollouts if each["deployment"] == "app"] == [1]

        assert client.plan("app", body(120)).version == 3
        with pytest.raises(ConflictError, match="is at version 1, not 2"):
            client.apply("app", body(120), base_version=2)
        assert client.apply("app", body(120), base_version=1).version == 3
        client.wait_until_live("app", 3)
        assert client.version_before("app", 3) == 1
        client.wait_until_live("app", client.restore("app", 1).version)
        assert rig.deploy("deleted", 220).version == 3
        assert client.entries("same").table_entries == rows
        assert client.write("same", delete=rows[:1]).revision > revision + 1

        for number in range(KEPT_VERSIONS):
            highest = client.apply("app", body(130 + 10 * (number % 2))).version
        for _ in range(2):
            assert store(rig, "restore", backup, "--yes").returncode == 0
        rig.deploy("app", 150)
        assert [each.number for each in client.versions("app")] == [1, highest + 1]
        client.wait_until_live("app", client.restore("app", 1).version)
