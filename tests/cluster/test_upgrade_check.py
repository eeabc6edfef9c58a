"""An upgrade is tried on the stored deployments first. Schema 4 split the one named `language` wrongly."""

import asyncio
import json
import lzma
import subprocess
import sys
from pathlib import Path

import pytest

from tasuki import store
from tasuki.cli.exits import ExitCode
from tasuki.control import recovery

WRITTEN = Path(__file__).parent / "state_of_schema_4"


def test_only_the_split_with_what_an_earlier_compiler_misread_is_called_wrong():
    copy, faults = asyncio.run(recovery.converted(store.read_backup(WRITTEN / "running.backup")))
    builds = [each.build for each in recovery.state_of(copy).releases.values()]
    assert not faults
    assert all(each.is_outdated for each in builds)
    assert [each.chain.name for each in builds if each.is_wrong] == ["language"]


def stopped_cluster(folder: Path, *, has_room: bool) -> None:
    blueprint = json.loads((WRITTEN / "blueprint.json").read_text())
    for model in () if has_room else blueprint["fabric"]["models"].values():
        model.update(stages=1, tables_per_stage=1, sram_blocks_per_stage=1, tcam_blocks_per_stage=0)
    (folder / "blueprint.json").write_text(json.dumps(blueprint))
    (folder / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))


def upgrade(folder: Path, *options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tasuki", "upgrade", *options, "--state", str(folder)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def stored_values(folder: Path) -> dict[str, bytes]:
    async def read() -> dict[str, bytes]:
        async with store.open_store(f"sqlite:{folder / 'store.db'}") as opened:
            return dict((await store.read_store(opened)).values)

    return asyncio.run(read())


def test_a_wrong_split_that_can_be_replaced_lets_an_upgrade_go_ahead(tmp_path):
    stopped_cluster(tmp_path, has_room=True)
    result = upgrade(tmp_path, "--check")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("options", [["--check"], []])
def test_an_upgrade_is_refused_and_changes_nothing_if_no_new_split_fits(tmp_path, options):
    stopped_cluster(tmp_path, has_room=False)
    before = stored_values(tmp_path)
    result = upgrade(tmp_path, *options)
    assert result.returncode == ExitCode.REFUSED, result.stderr
    assert "The split of language is known to be wrong, and no new one fits." in result.stderr
    assert stored_values(tmp_path) == before
