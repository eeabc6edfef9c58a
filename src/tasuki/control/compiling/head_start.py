"""Begins to compile an edit in one worker, while others read it and compare it with the last version."""

import time

from tasuki.control.compiling.builds import decode_split
from tasuki.control.compiling.request import read_request
from tasuki.split import analyse_ahead


def begin_compiling(name: str, body: bytes, last_source: str, last_split: bytes) -> None:
    """Fill the memo for a document as it was sent. If the document is wrong, its reader says why."""
    request = read_request(name, body)
    if request.source() != last_source:
        analyse_ahead(request.load_program(is_new=True), decode_split(last_split), time.process_time)
