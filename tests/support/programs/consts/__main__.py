import json
import lzma
import tempfile
from pathlib import Path

from tasuki.p4c import compile_p4
from tests.support.programs.consts import COMPILED, USES, source
from tests.support.programs.retyped import without_paths

compiled = {use: [] for use in USES}
with tempfile.TemporaryDirectory() as folder:
    for use, versions in compiled.items():
        for is_edited in (False, True):
            (path := Path(folder, "consts.p4")).write_text(source(use, is_edited=is_edited))
            versions.append(without_paths(compile_p4(path)))
COMPILED.write_bytes(lzma.compress(json.dumps(compiled).encode()))
