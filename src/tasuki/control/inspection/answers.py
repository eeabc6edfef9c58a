"""Encodes responses in a worker when they repeat a program's names, which can make them very large."""

from collections.abc import Callable

from pydantic import BaseModel

from tasuki.errors import InputError

LARGEST_ANSWER_BYTES = 64 << 20


def encoded(make: Callable[[], BaseModel]) -> bytes:
    answer = make().model_dump_json().encode()
    if len(answer) > LARGEST_ANSWER_BYTES:
        raise InputError(f"The answer would take over {LARGEST_ANSWER_BYTES >> 20} MiB.")
    return answer
