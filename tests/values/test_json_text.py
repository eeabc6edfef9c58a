"""A key that an object repeats is found, however it is spelled."""

import pytest

from tasuki.errors import InputError
from tasuki.values.json_text import reject_repeated_keys


@pytest.mark.parametrize(
    "text",
    [
        rb'{"a": 1, "a": 2}',
        rb'[{"a": "::", "\u0061": 2}]',
        rb'{"a": 1, "a": "\u003a"}',
        b'{"a": 1, "a": NaN}',
    ],
)
def test_a_repeated_key_is_rejected(text):
    with pytest.raises(InputError, match="the key 'a' twice"):
        reject_repeated_keys(text, "It")
    reject_repeated_keys(text.replace(b'"a"', b'"b"', 1), "It")
