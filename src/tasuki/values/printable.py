"""Escapes names from tenants' programs, so that they cannot send control codes to a terminal."""

_CONTROLS = [*range(0x0A), *range(0x0B, 0x20), *range(0x7F, 0xA0)]
_REPLACED = dict.fromkeys(_CONTROLS, "?")
_ESCAPED = {code: f"\\u{code:04x}" for code in _CONTROLS if code >= 0x7F}


def printable(words: str) -> str:
    """Replace every control character but the end of a line."""
    return words.translate(_REPLACED)


def printable_json(document: str) -> str:
    """Escape the control characters that JSON allows unescaped in strings. The meaning is unchanged."""
    return document.translate(_ESCAPED)
