"""p4c's kept outputs save a run, and are never stale."""

import os
import shutil
from pathlib import Path

import pytest

from tasuki.p4c import P4C, Preprocessing, compile_p4, has_p4c

pytestmark = pytest.mark.skipif(not has_p4c(), reason="needs p4c-bm2-ss on PATH")

SOURCE = """
#include <v1model.p4>
#include "port.p4"
struct Nothing {}
parser P(packet_in p, out Nothing h, inout Nothing m, inout standard_metadata_t s) {
    state start { transition accept; }
}
control Sums(inout Nothing h, inout Nothing m) { apply {} }
control In(inout Nothing h, inout Nothing m, inout standard_metadata_t s) { apply { s.egress_spec = PORT; } }
control Out(inout Nothing h, inout Nothing m, inout standard_metadata_t s) { apply {} }
control D(packet_out p, in Nothing h) { apply {} }
V1Switch(P(), Sums(), In(), Out(), Sums(), D()) main;
"""


class Lab:
    """A program, and a p4c that notes each real run. It first runs `meanwhile.sh`, if there is one."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.source, self.kept = folder, folder / "main.p4", folder / "cache/tasuki/p4c"
        self.source.write_text(SOURCE)
        (folder / "include").mkdir()
        (folder / "include/port.p4").write_text("#ifndef PORT\n#define PORT 1\n#endif\n")
        (folder / "runs").touch()
        (folder / P4C).write_text(
            f'#!/bin/sh\ncase " $* " in *" -E "* | *" --version "*) ;; *) echo >> {folder}/runs\n'
            f"test ! -f {folder}/meanwhile.sh || sh {folder}/meanwhile.sh;; esac\n"
            f'exec {shutil.which(P4C)} "$@"\n'
        )
        (folder / P4C).chmod(0o700)

    def compile(self, *defines: str, uses_cache: bool = True):
        given = Preprocessing(defines, (self.folder / "include",))
        return compile_p4(self.source, given, uses_cache=uses_cache)

    @property
    def runs(self) -> int:
        return len((self.folder / "runs").read_text())


@pytest.fixture
def lab(tmp_path, monkeypatch):
    made = Lab(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    return made


def test_an_unchanged_program_is_compiled_once_and_kept_privately(lab):
    assert lab.compile() == lab.compile()
    assert lab.runs == 1
    assert lab.compile() == lab.compile(uses_cache=False)
    assert [each.stat().st_mode & 0o077 for each in (lab.kept, *lab.kept.iterdir())] == [0, 0]


def test_whatever_p4c_reads_is_seen_to_change(lab):
    edits = [
        lambda: lab.source.write_text(SOURCE.replace("= PORT", "= /* here */ PORT")),
        lambda: (lab.folder / "include/port.p4").write_text("#ifndef PORT\n#define PORT 2\n#endif\n"),
        lambda: (lab.folder / "port.p4").write_text("#ifndef PORT\n#define PORT 3\n#endif\n"),
    ]
    seen = [lab.compile()]
    for edit in edits:
        edit()
        seen.append(lab.compile())
        assert seen[-1] not in seen[:-1]
    assert lab.compile("PORT=4") not in seen
    runs = lab.runs
    os.utime(lab.folder / P4C, (0, 0))
    assert lab.compile() == seen[-1]
    assert lab.runs == runs + 1


def test_a_program_that_is_saved_during_a_run_is_not_kept_as_the_earlier_one(lab):
    expected = lab.compile(uses_cache=False)
    (lab.folder / "meanwhile.sh").write_text(f"sed -i 's/= PORT/= 7/' {lab.source}")
    assert lab.compile() != expected
    (lab.folder / "meanwhile.sh").unlink()
    lab.source.write_text(SOURCE)
    assert lab.compile() == expected


def test_a_damaged_or_unusable_cache_only_costs_a_run(lab):
    expected = lab.compile()
    (kept,) = lab.kept.iterdir()
    kept.write_bytes(kept.read_bytes()[:-10])
    assert lab.compile() == expected
    shutil.rmtree(lab.folder / "cache")
    (lab.folder / "cache").touch()
    assert lab.compile() == expected
    assert lab.runs == 3
