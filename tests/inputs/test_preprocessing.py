"""A .p4 program is given p4c's -D and -I, from its deployment or from the command line."""

import json
import shutil

import pytest

from tasuki import p4
from tasuki.client.files import read_deployment
from tasuki.errors import InputError
from tasuki.p4c import Preprocessing, compile_p4, has_p4c
from tests.trial.firewall import EXAMPLES


@pytest.mark.skipif(not has_p4c(), reason="p4c-bm2-ss is not on PATH")
def test_definitions_and_folders_reach_p4c_as_they_are_written(tmp_path):
    (library := tmp_path / "it's a $library; too").mkdir()
    shutil.copy(EXAMPLES / "p4/common.p4", library)
    source = (EXAMPLES / "p4/firewall.p4").read_text()
    (tmp_path / "own.p4").write_text(source.replace("size = 4096", "size = ROWS"))
    keys = {"program": "own.p4", "defines": ["WITH_REPUTATION", "ROWS=1"], "include_dirs": [library.name]}
    (tmp_path / "own.json").write_text(json.dumps(keys))
    _, body = read_deployment(tmp_path / "own.json", preprocessing=Preprocessing(("ROWS=(1 << 7)",)))
    sent = json.loads(body)
    sizes = {table["name"]: table["max_size"] for table in sent["program"]["pipelines"][0]["tables"]}
    assert sizes["Firewall.reputations"] == 128
    assert sent.keys() == {"name", "program", "sources"}
    assert str(tmp_path).encode() not in body


@pytest.mark.parametrize(
    ("keys", "words"),
    [({"defines": ["A"]}, "is compiled already"), ({"defines": "A"}, "must be a list, such as")],
)
def test_definitions_are_never_ignored(tmp_path, keys, words):
    (tmp_path / "own.json").write_text(
        json.dumps({"program": str(EXAMPLES / "programs/firewall.json"), **keys})
    )
    with pytest.raises(InputError, match=words):
        read_deployment(tmp_path / "own.json")


@pytest.mark.skipif(not has_p4c(), reason="p4c-bm2-ss is not on PATH")
@pytest.mark.parametrize("name", ["own.p4", "my wall (2).p4", "pare-feu é.p4", "a;touch ran;'$x.p4"])
def test_a_source_may_have_any_name_and_comments_in_any_encoding(tmp_path, name):
    shutil.copy(EXAMPLES / "p4/common.p4", tmp_path)
    source = (EXAMPLES / "p4/firewall.p4").read_bytes().replace(b"size = 4096", b"size = TWICE(64)")
    (tmp_path / name).write_bytes(source.replace(b" = ", " = /* café */ ".encode("latin-1")))
    program = compile_p4(tmp_path / name, Preprocessing(("WITH_REPUTATION", "TWICE(x)=2*x")))
    assert p4.load_program(program).tables()["Firewall.reputations"].max_size == 128
    assert {each.name for each in tmp_path.iterdir()} == {name, "common.p4"}
