"""A deployment comes back as it was: after its deletion, and from a backup even if it still exists."""

import pytest
from finsy.proto import p4r

from tasuki.errors import ConflictError
from tests.cluster.test_up import tasuki
from tests.p4runtime import test_language
from tests.p4runtime.test_externs import row
from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_keeping import instances, met, rates, submit, undo, write
from tests.p4runtime.test_merging import PLAIN, reconcile, write_a_group
from tests.p4runtime.test_replication import session
from tests.p4runtime.test_truthfulness import HOST, cell
from tests.support import externs, language
from tests.support.p4runtime import INSERT, MODIFY, frame
from tests.support.programs.lab import EGRESS_CLONE, INGRESS_CLONE, Met, Shape, route, rule


def delete_and_undo(switch):
    client = switch.rig.client
    client.delete(switch.name)
    client.wait_until_live(switch.name, client.undelete(switch.name).version)
    return switch.primary()


class Backup:
    def __init__(self, switch, folder):
        self._switch, self._words = switch, (folder / "backup", "--state", switch.rig.cluster.state.path)
        tasuki("store", "backup", *self._words).check_returncode()

    def try_to_restore(self, *options: str):
        return tasuki("store", "restore", *self._words, "--only", self._switch.name, "--yes", *options)

    def restore(self, *options: str) -> None:
        done, switch = self.try_to_restore(*options), self._switch
        assert done.returncode == 0, done.stderr
        if switch.status().state != "paused":
            switch.rig.client.wait_until_live(switch.name, switch.status().version)


def routes_met(switch, *keys: int) -> list[int]:
    return [met(switch, key).route for key in keys]


def test_members_groups_and_default_actions_come_back(switch):
    written = write_a_group(before := switch.primary())
    found, mark = before.read(*written), switch.mark_of(frame(1))
    assert delete_and_undo(switch).read(*written) == found
    assert switch.mark_of(frame(1)) == mark


def test_rates_of_cells_and_of_rows_come_back(new_switch):
    switch = new_switch(**externs.KEYS)
    rated = row(1, meter_config=externs.bursts(1, 2))
    before = switch.primary()
    assert before.write((MODIFY, rates(2)), (INSERT, rated)) == ["OK"] * 2
    wanted = p4r.MeterEntry(meter_id=externs.IDS["cell_rates"]), rated
    found = before.read(*wanted)
    assert rates(2) in found
    assert delete_and_undo(switch).read(*wanted) == found


@pytest.mark.parametrize(("step", "clones"), [(1, (INGRESS_CLONE,)), (-1, (INGRESS_CLONE, EGRESS_CLONE))])
def test_sessions_and_the_order_of_equal_rows_come_back(new_switch, step, clones):
    first, second = [rule(1, 3), rule(0, 4, mask=0)][::step]
    switch = new_switch(**Shape(clones=clones).keys(second, first))
    client = switch.rig.client
    assert switch.primary().write((INSERT, session(1, 3))) == ["OK"]
    write(switch, delete=[second])
    write(switch, insert=[second])
    rows = client.entries(switch.name).table_entries
    delete_and_undo(switch)
    assert [instances(switch, each, 2) for each in clones] == [[0, 3]] * len(clones)
    assert client.entries(switch.name).table_entries == rows
    write(switch, insert=[rule(1, 5, mask=1)])
    assert met(switch, 1).rule == first["action_params"]["value"]


def test_rows_come_back_with_their_strings(new_switch, tmp_path):
    red, green, blue = (test_language.route(*each) for each in ((b"red", 1), (b"green", 3), (b"blue", 2)))
    switch = new_switch(**language.KEYS)
    assert switch.primary().write((INSERT, red)) == ["OK"]
    controller = delete_and_undo(switch)
    assert controller.write((INSERT, blue)) == ["OK"]
    assert test_language.routes(controller) == [blue, red]

    backup = Backup(switch, tmp_path)
    switch.rig.client.delete(switch.name)
    switch.deploy(**language.KEYS)
    controller = switch.primary()
    assert controller.write((INSERT, green)) == ["OK"]
    assert "other numbers now" in backup.try_to_restore().stderr
    assert (switch.status().version, test_language.routes(controller)) == (1, [green])


@pytest.mark.parametrize("way", ["undelete", "restore", "delete and restore"])
def test_a_controllers_version_comes_back_with_the_last_file_and_its_owned_rows(new_switch, tmp_path, way):
    owned = {"owned_tables": ["rules"]}
    switch = new_switch(**PLAIN.keys(route(1, 11), route(2, 22), route(3, 33), rule(1, 7), **owned))
    reconcile(switch.primary(), PLAIN)
    write(switch, modify=[route(1, 12)], delete=[route(3)])
    if way == "undelete":
        delete_and_undo(switch)
    else:
        backup = Backup(switch, tmp_path)
        if way == "restore":
            switch.deploy(**PLAIN.keys(route(4, 44), keep_entries=False))
        else:
            switch.rig.client.delete(switch.name)
        backup.restore()
    assert (routes_met(switch, 1, 2, 3, 4), met(switch, 1).rule) == ([12, 22, 0, 0], 7)
    switch.deploy(**PLAIN.keys(route(1, 11), route(3, 33), rule(1, 7), **owned))
    assert routes_met(switch, 1, 2, 3) == [12, 0, 0]


def test_inherited_presets_come_back(new_switch, tmp_path):
    def presets(value: int) -> dict:
        return {"register_entries": [{"register": "ingress.added", "index": 1, "value": value}]}

    def cells() -> dict[int, int]:
        return switch.rig.client.registers(switch.name)[0].cells

    switch = new_switch(entries=presets(77))
    switch.deploy()
    delete_and_undo(switch)
    assert cells() == {1: 77}
    backup = Backup(switch, tmp_path)
    switch.deploy(entries=presets(88))
    backup.restore()
    assert cells() == {1: 77}


def test_the_version_that_served_comes_back_and_not_one_that_a_pause_held(new_switch, tmp_path):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    client = switch.rig.client
    write(switch, insert=[route(2, 22)])
    client.pause(switch.name)
    submit(switch, **PLAIN.keys(route(1, 99), keep_entries=False))
    write(switch, insert=[route(3, 33)])
    backup = Backup(switch, tmp_path)
    client.delete(switch.name)
    answer = client.undelete(switch.name)
    assert "held_version_left_out" in [each.code for each in answer.warnings]
    client.wait_until_live(switch.name, answer.version)
    assert routes_met(switch, 1, 2, 3) == [11, 22, 33]
    write(switch, delete=[route(2)])
    backup.restore()
    assert routes_met(switch, 1, 2, 3) == [11, 22, 33]


def test_a_paused_namesake_that_never_served_is_not_replaced_and_comes_back_paused(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    client = switch.rig.client
    client.delete(switch.name)
    client.stop_cluster()
    submit(switch, **PLAIN.keys(route(2, 22)))
    client.pause(switch.name)
    write(switch, insert=[route(3, 33)])
    with pytest.raises(ConflictError, match="Another deployment"):
        client.undelete(switch.name)
    client.delete(switch.name)
    client.start_cluster()
    assert "paused" in [each.code for each in client.undelete(switch.name).warnings]
    client.resume(switch.name)
    client.wait_until_live(switch.name, 1)
    assert routes_met(switch, 1, 2, 3) == [0, 22, 33]


def test_a_restore_needs_no_place_for_its_rows_in_the_version_that_serves(new_switch, tmp_path):
    """The present rows and the backup's do not fit one table, and the other table is gone."""
    switch = new_switch(**PLAIN.keys())
    saved, later = range(1, 7), range(11, 17)
    write(switch, insert=[*(route(key, 1) for key in saved), rule(1, 7)])
    backup = Backup(switch, tmp_path)
    switch.deploy(**Shape(rules_size=0).keys(keep_entries=False))
    write(switch, insert=[route(key, 2) for key in later])
    switch.rig.client.pause(switch.name)
    backup.restore()
    assert routes_met(switch, *saved, *later) == [0] * 6 + [2] * 6
    switch.rig.client.resume(switch.name)
    switch.rig.client.wait_until_live(switch.name, 3)
    assert (routes_met(switch, *saved, *later), met(switch, 1)) == ([1] * 6 + [0] * 6, Met(1, 7))


def test_rows_that_are_inserted_after_a_restore_rank_behind_the_backups(new_switch, tmp_path):
    """The backup's rows have a later revision than any of the deployment that has the name now."""
    switch = new_switch(**PLAIN.keys())
    for key in range(1, 6):
        write(switch, insert=[route(key, 1)])
    write(switch, insert=[rule(0, 4, mask=0)])
    backup = Backup(switch, tmp_path)
    switch.rig.client.delete(switch.name)
    switch.deploy(**PLAIN.keys())
    backup.restore()
    write(switch, insert=[rule(1, 3)])
    assert met(switch, 1) == Met(1, 4)


def test_a_restore_that_would_lose_cells_is_refused_until_that_is_accepted(new_switch, tmp_path):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11)])
    backup = Backup(switch, tmp_path)
    switch.deploy(keep_entries=False)
    refused = backup.try_to_restore()
    assert (refused.returncode, switch.status().version, switch.status().state) == (3, 2, "live")
    assert "store restore` with `--accept-loss" in " ".join((refused.stdout + refused.stderr).split())
    backup.restore("--accept-loss")
    assert routes_met(switch, 1) == [11]


def test_a_backup_brings_a_gone_deployments_cells_and_counts_and_says_that_later_ones_may_lack(
    switch, tmp_path
):
    client = switch.rig.client
    assert switch.primary().write((INSERT, HOST), (MODIFY, cell(9))) == ["OK"] * 2
    switch.mark_of(frame(1))
    arrays = client.registers(switch.name)[0].cells, client.counters(switch.name).arrays
    backup = Backup(switch, tmp_path)
    client.delete(switch.name)
    backup.restore()
    assert all(arrays)
    assert (client.registers(switch.name)[0].cells, client.counters(switch.name).arrays) == arrays
    assert (switch.status().register_losses, client.counters(switch.name).losses) == (1, 1)


def test_a_restore_returns_once_no_edit_can_overtake_it(new_switch, tmp_path):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11)])
    backup = Backup(switch, tmp_path)
    write(switch, delete=[route(1)])
    assert "acknowledged and live" in backup.try_to_restore().stdout
    switch.deploy(**PLAIN.keys(route(2, 22)))
    assert routes_met(switch, 1, 2) == [11, 22]


def test_edits_that_overtake_an_undelete_keep_its_cells(switch):
    client = switch.rig.client
    assert switch.primary().write((INSERT, HOST), (MODIFY, cell(9))) == ["OK"] * 2
    cells = client.registers(switch.name)[0].cells
    client.delete(switch.name)
    client.stop_cluster()
    client.undelete(switch.name)
    assert ("data_loss", "ingress.added") in losses(switch, **PLAIN.keys(keep_entries=False))
    for max_hops in (20, 21):
        submit(switch, max_hops=max_hops)
    client.start_cluster()
    client.wait_until_live(switch.name, 3)
    assert cells
    assert (client.registers(switch.name)[0].cells, switch.status().register_losses) == (cells, 0)


def test_undos_go_back_and_forth_between_a_restores_rows_and_those_before_it(new_switch, tmp_path):
    switch, keys = new_switch(**PLAIN.keys()), (1, 2, 3, 6)
    write(switch, insert=[route(key, 1) for key in (1, 2, 3)])
    backup = Backup(switch, tmp_path)
    write(switch, modify=[route(1, 9)], delete=[route(2)], insert=[route(6, 9)])
    backup.restore()
    for version, values in (1, [9, 0, 1, 9]), (2, [1, 1, 1, 0]), (3, [9, 0, 1, 9]):
        undo(switch, version)
        assert routes_met(switch, *keys) == values


def test_an_undo_brings_no_row_back_that_a_file_has_taken_over_from_a_restore_and_dropped(
    new_switch, tmp_path
):
    """The row was deleted before the restore, and so it is after an undo to that version."""
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 1), route(2, 2)])
    backup = Backup(switch, tmp_path)
    write(switch, delete=[route(1)])
    backup.restore()
    switch.deploy(**PLAIN.keys(route(1, 1), route(2, 2)))
    switch.deploy(**PLAIN.keys())
    undo(switch, 2)
    assert routes_met(switch, 1, 2) == [1, 2]
    undo(switch, 1)
    assert routes_met(switch, 1, 2) == [0, 2]


def test_a_restore_that_a_pause_holds_is_undone_without_a_trace(new_switch, tmp_path):
    switch = new_switch(**PLAIN.keys())
    client = switch.rig.client
    write(switch, insert=[route(1, 1), route(2, 1)])
    backup = Backup(switch, tmp_path)
    write(switch, modify=[route(1, 9)], delete=[route(2)], insert=[route(3, 9)])
    client.pause(switch.name)
    backup.restore()
    write(switch, insert=[route(4, 7)])
    version = client.restore(switch.name, 1).version
    client.resume(switch.name)
    client.wait_until_live(switch.name, version)
    assert routes_met(switch, 1, 2, 3, 4) == [9, 0, 9, 7]
    undo(switch, 2)
    assert routes_met(switch, 1, 2, 3) == [1, 1, 0]
