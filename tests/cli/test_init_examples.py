import json

import pytest
from typer.testing import CliRunner

from tasuki.cli.root import app
from tasuki.errors import ConflictError


@pytest.fixture
def tasuki(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda line: CliRunner().invoke(app, line.split(), catch_exceptions=False)


def test_the_examples_are_written_with_no_cluster_as_files_that_work(tasuki, tmp_path):
    assert json.loads(tasuki("init --examples -o json").stdout) == {"folder": "examples"}
    assert not any(each.is_symlink() for each in tmp_path.rglob("*"))
    tested = tasuki("test examples/deployments/firewall.json --tests examples/vectors/firewall.json")
    assert "25 tests passed" in tested.stdout


def test_edited_examples_are_not_overwritten(tasuki, tmp_path):
    tasuki("init --examples")
    (edited := tmp_path / "examples/fabric.json").write_text("mine")
    with pytest.raises(ConflictError, match="examples exists already"):
        tasuki("init --examples")
    assert edited.read_text() == "mine"


@pytest.mark.parametrize("line", ["init", "init mine.p4 --examples"])
def test_init_takes_either_a_program_or_the_examples(tasuki, tmp_path, line):
    assert tasuki(line).exit_code == 2
    assert not any(tmp_path.iterdir())
