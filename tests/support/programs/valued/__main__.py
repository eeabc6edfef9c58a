import json
import lzma
import tempfile
from pathlib import Path

from tasuki.p4c import compile_p4
from tests.support.programs.retyped import without_paths
from tests.support.programs.valued import COMPILED, VERSIONS, source

compiled = {}
with tempfile.TemporaryDirectory() as folder:
    for version in VERSIONS:
        (path := Path(folder, "valued.p4")).write_text(source(version))
        compiled[version] = without_paths(compile_p4(path))
COMPILED.write_bytes(lzma.compress(json.dumps(compiled).encode()))
