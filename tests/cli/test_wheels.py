"""Both wheels work away from the checkout. Their dependencies are borrowed from this environment."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import tomllib
import zipfile
from importlib import metadata
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from tests.support.cluster import deployment, running_rig

ROOT = Path(__file__).parents[2]
LARGEST_CLIENT_BYTES = 50e6


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """A copy of the project, so that building leaves nothing in the checkout."""
    copy = tmp_path_factory.mktemp("source")
    leftovers = shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so", "build")
    for folder in ("src", "examples", "packages"):
        shutil.copytree(ROOT / folder, copy / folder, symlinks=True, ignore=leftovers)
    for file in ("pyproject.toml", "README.md", "LICENSE"):
        shutil.copy(ROOT / file, copy)
    return copy


def install(project: Path, into: Path, *extras: str) -> list[metadata.Distribution]:
    """Unpack a project's wheel, and link to the distributions that it asks for and to no others."""
    build = ["pip", "wheel", "--quiet", "--no-deps", "--no-build-isolation", "--wheel-dir", into, project]
    subprocess.run([sys.executable, "-m", *build], check=True)
    with zipfile.ZipFile(next(into.glob("*.whl"))) as wheel:
        wheel.extractall(into)
    declared = tomllib.loads((project / "pyproject.toml").read_text())["project"]
    wanted = sum((declared["optional-dependencies"][extra] for extra in extras), declared["dependencies"])
    found = {}
    for requirement in map(Requirement, wanted):
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""}):
            needed = metadata.distribution(requirement.name)
            if found.setdefault(needed.name, needed) is needed:
                wanted += needed.requires or []
    for needed in found.values():
        for top in {file.parts[0] for file in needed.files} - {"..", "__pycache__"}:
            if not (into / top).exists():
                (into / top).symlink_to(needed.locate_file(top))
    return list(found.values())


def run(installed: Path, *arguments, module: str = "tasuki", folder: Path = Path("/")):
    """Run the command with nothing on its path but the standard library and `installed`."""
    python = Path(sys.base_prefix) / "bin" / f"python3.{sys.version_info.minor}"
    environment = {**os.environ, "PYTHONPATH": str(installed)}
    command = [python, "-S", "-m", module, *arguments]
    return subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("project", [".", "packages/client"])
def test_each_dependency_has_a_lower_bound_that_the_lock_meets_and_grpclib_an_upper_one(project):
    declared = tomllib.loads((ROOT / project / "pyproject.toml").read_text())["project"]
    for written in itertools.chain(declared["dependencies"], *declared["optional-dependencies"].values()):
        wanted = Requirement(written)
        assert {each.operator for each in wanted.specifier} >= {
            ">=",
            "<" if wanted.name == "grpclib" else ">=",
        }
        assert metadata.version(wanted.name) in wanted.specifier


def test_the_client_with_its_extra_has_all_that_connect_imports(source, tmp_path):
    install(source / "packages/client", tmp_path, "connect")
    finished = run(tmp_path, module="tasuki.wire.p4runtime.connect")
    assert finished.returncode == 0, finished.stderr


@pytest.fixture(scope="module")
def whole(source, tmp_path_factory):
    install(source, installed := tmp_path_factory.mktemp("whole"))
    return installed


def test_the_wheel_runs_the_demo(whole):
    finished = run(whole, "demo", "--pause", "0")
    assert finished.returncode == 0, finished.stderr


def test_the_wheel_writes_all_the_examples(source, whole, tmp_path):
    def contents(folder):
        return {file.relative_to(folder): file.read_bytes() for file in folder.rglob("*") if file.is_file()}

    finished = run(whole, "init", "--examples", folder=tmp_path)
    assert finished.returncode == 0, finished.stderr
    assert contents(tmp_path / "examples") == contents(source / "examples")


def test_the_client_alone_is_small_deploys_and_says_what_it_lacks(source, tmp_path):
    (installed := tmp_path / "installed").mkdir()
    needed = install(source / "packages/client", installed)
    files = [each.locate_file(file) for each in needed for file in each.files]
    files += (installed / "tasuki").rglob("*.py")
    assert sum(file.stat().st_size for file in files if file.exists()) < LARGEST_CLIENT_BYTES

    (tmp_path / "app.json").write_text(json.dumps(deployment(100)))
    with running_rig(tmp_path / "state"):
        for command in (
            ["apply", tmp_path / "app.json", "--wait"],
            ["plan", tmp_path / "app.json"],
            ["status"],
        ):
            finished = run(installed, *command, "--state", tmp_path / "state")
            assert finished.returncode == 0, finished.stderr
    firewall, vectors = (
        ROOT / "examples" / folder / "firewall.json" for folder in ("deployments", "vectors")
    )
    assert "25 tests passed" in run(installed, "test", firewall, "--tests", vectors).stdout
    assert "only tasuki-client is installed" in run(installed, "demo").stderr
    assert "only tasuki-client is installed" in run(installed, "init", "--examples", folder=tmp_path).stderr
