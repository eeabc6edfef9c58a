"""Every release's store opens with its paused, far-behind and half rolled-out deployments, and their cells.

Each folder of `waiting_edits` was written by the release that it is named for, and is never to be written
again. `0.4.0-0.5.0` is that of 0.4.0, after 0.5.0 had run on it. Each was left by a planned stop.

`signed` and `later` count down in an `int<8>`, and had two packets for cell 1. The others count up, had
cell 5 preset to 50, and had one packet for each of cells 1 and 5. No edit names a preset. The schemas
0 to 2 had no presets.

- `plain` has no edit. `rolling` got an edit that doubles its register just before the stop.
- The rest are paused. `later` has no edit yet. That of `signed` widens its register to 16 bits.
- The edit of `same` adds a row. That of `resized` doubles the register, and that of `unused` also stops
  using it.
- `far` has eleven edits, which double the register.
"""

import asyncio
import lzma
import shutil
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from tasuki import store
from tasuki.client import Client
from tasuki.control import recovery
from tasuki.control.persistence import opening
from tasuki.control.persistence.old_entries import SET_BY_A_CONTROLLER
from tasuki.store.records import compress_now
from tasuki.values.digests import digest
from tests.cluster.test_up import tasuki
from tests.support.cluster import running_rig

WRITTEN = Path(__file__).parent / "waiting_edits"
RELEASES = sorted(folder.name for folder in WRITTEN.iterdir())
BACKUPS = sorted(WRITTEN.glob("*/*.backup"))
VERSIONS = {
    "plain": 1,
    "rolling": 2,
    "same": 2,
    "resized": 2,
    "unused": 2,
    "far": 12,
    "signed": 2,
    "later": 2,
}


def unpack(release: str, folder: Path) -> None:
    (folder / "store.db").write_bytes(lzma.decompress((WRITTEN / release / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / release / "blueprint.json", folder)


def saved_by(release: str) -> dict[str, dict[int, int]]:
    if release in ("schema-0", "schema-1"):  # Their stops saved no registers.
        return {name: {} for name in VERSIONS}
    cells = {name: {1: 1, 5: 1 if release == "schema-2" else 51} for name in VERSIONS}
    if release == "0.4.0-0.5.0":  # This edit went live under 0.5.0, which emptied the preset cell.
        del cells["rolling"][5]
    return cells | {"signed": {1: 0xFFFE}, "later": {1: 0xFFFE}}


def cells_after_the_edits(client: Client) -> dict[str, dict[int, int]]:
    for name in VERSIONS:
        client.wait_until_live(name, 1)
    wider = client.document("signed", 2).replace(b'"vni": 30', b'"vni": 40')
    client.apply("later", wider)
    for name in VERSIONS:
        client.resume(name)
    for name, version in VERSIONS.items():
        client.wait_until_live(name, version)
    client.wait_until_live("unused", client.apply("unused", using_it_again(client)).version)
    assert opening.FAULT not in [event.kind for event in client.events()]
    return {name: client.registers(name)[0].cells for name in VERSIONS}


def using_it_again(client: Client) -> bytes:
    return client.document("resized", 2).replace(b'"vni": 50', b'"vni": 60')


@pytest.mark.parametrize("release", RELEASES)
def test_a_folder_is_sound_and_its_cells_outlast_the_waiting_edits(tmp_path, release):
    unpack(release, tmp_path)
    tasuki("store", "backup", tmp_path / "backup", "--state", tmp_path).check_returncode()
    with running_rig(tmp_path) as rig:
        assert cells_after_the_edits(rig.client) == saved_by(release)
        for each in rig.client.deployments():
            assert bool(each.register_losses) == (not saved_by(release)[each.name])


def test_the_cells_of_a_restored_backup_outlast_the_waiting_edits(tmp_path):
    shutil.copy(WRITTEN / "0.3.0" / "blueprint.json", tmp_path)
    with running_rig(tmp_path) as rig:
        backup = WRITTEN / "0.3.0" / "stopped.backup"
        restored = tasuki("store", "restore", backup, "--yes", "--state", tmp_path)
        assert (restored.returncode, "warning" in restored.stderr) == (0, False)
        assert cells_after_the_edits(rig.client) == saved_by("0.3.0")


@pytest.mark.parametrize("file", BACKUPS, ids=lambda file: f"{file.parent.name}-{file.stem}")
def test_a_backup_is_sound_and_is_converted_once(file):
    old = store.read_backup(file)
    new, faults = asyncio.run(recovery.converted(old))
    assert (recovery.losses(old), recovery.losses(new), faults) == ([], [], [])
    assert asyncio.run(recovery.converted(new)) == (new, [])


def test_a_fault_in_converting_one_deployment_holds_back_only_its_own_edit():
    sound = store.read_backup(WRITTEN / "0.4.0" / "stopped.backup")
    state = recovery.state_of(sound)
    catalog = state.target(state.named("rolling")).build.catalog
    key = f"releases/{state.named('rolling').target}"
    values = sound.values | {key: sound.values[key].replace(catalog.encode(), digest(b"nonsense").encode())}
    odd = replace(sound, values=values, blobs=[*sound.blobs, compress_now(b"nonsense")])

    (expected, _), (found, faults) = (asyncio.run(recovery.converted(each)) for each in (sound, odd))
    assert faults and all("rolling" in fault for fault in faults)
    assert recovery.state_of(found).named("rolling").paused
    others = [each for each in expected.values if each.startswith(("releases/", "versions/")) and each != key]
    assert [found.values[each] for each in others] == [expected.values[each] for each in others]


def test_a_config_that_a_controller_left_waiting_under_0_3_0_clears_the_arrays():
    old = store.read_backup(WRITTEN / "0.3.0" / "stopped.backup")
    key = f"versions/{recovery.state_of(old).named('same').id}/2"
    record = msgspec.msgpack.decode(old.values[key]) | {"message": SET_BY_A_CONTROLLER}
    by_a_controller = replace(old, values=old.values | {key: msgspec.msgpack.encode(record)})
    state = recovery.state_of(asyncio.run(recovery.converted(by_a_controller))[0])
    serving, waiting = (each.build for each in state.releases_of(state.named("same")))
    assert waiting.counter_epoch > serving.counter_epoch
    assert waiting.registers[0].id != serving.registers[0].id
