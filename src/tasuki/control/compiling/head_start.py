"""Searches for an edit's split in one worker, while others read it and compare it with the last version."""

import time

from tasuki.control.compiling.builds import decode_split, mapper_for_an_edit_of
from tasuki.control.compiling.request import read_request
from tasuki.split import Limits, search_ahead


def begin_compiling(
    name: str, body: bytes, last_source: str, last_split: bytes, limits: Limits, search_s: float
) -> None:
    """Fill the memo for a document as it was sent. If the document is wrong, its reader says why."""
    request = read_request(name, body)
    if request.source() != last_source:
        program, previous = request.load_program(is_new=True), decode_split(last_split)
        mapper = mapper_for_an_edit_of(previous)
        search_ahead(program, limits, previous, time_limit_s=search_s, clock=time.process_time, mapper=mapper)
