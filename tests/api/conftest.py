import shlex

import pytest
from typer.testing import CliRunner

from tasuki.cli.root import app
from tests.support.cluster import running_rig


@pytest.fixture(scope="package")
def shared_rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster")) as rig:
        yield rig


@pytest.fixture
def rig(shared_rig):
    yield shared_rig
    shared_rig.clear()


@pytest.fixture
def command(rig):
    """Run a line of `tasuki` as a user would, and return all that it prints."""

    def run(line, *, exits=0, typed=None):
        arguments = [*shlex.split(line), "--state", str(rig.cluster.state.path)]
        result = CliRunner().invoke(app, arguments, input=typed)
        printed = result.output + (str(result.exception) if result.exit_code else "")
        assert result.exit_code == exits, printed
        return printed

    return run
