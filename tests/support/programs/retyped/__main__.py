import json
import lzma
from concurrent.futures import ThreadPoolExecutor

from tests.support.programs.retyped import COMPILED, VARIANTS, compile_variant

with ThreadPoolExecutor(4) as pool:
    compiled = dict(zip(map(repr, VARIANTS), pool.map(compile_variant, VARIANTS), strict=True))
COMPILED.write_bytes(lzma.compress(json.dumps(compiled, separators=(",", ":")).encode()))
