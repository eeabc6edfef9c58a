"""The key `accept_loss`, which belongs to one request and not to the version that the request makes."""

import msgspec

from tasuki.errors import InputError

_KEY = "accept_loss"


def take_accept_loss_out(body: bytes) -> tuple[bytes, bool]:
    """Return a deployment without the key, and the key's value. A body that lacks it is returned as it is."""
    try:
        keys = msgspec.json.decode(body, type=dict[str, msgspec.Raw]) if _KEY.encode() in body else {}
    except (ValueError, RecursionError):  # The deployment's reader says what is wrong with it.
        return body, False
    if _KEY not in keys:
        return body, False
    given = bytes(keys.pop(_KEY))
    if given not in (b"true", b"false", b"null"):
        raise InputError(f"The deployment's `{_KEY}` must be true or false.")
    return msgspec.json.encode(keys), given == b"true"
