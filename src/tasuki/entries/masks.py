"""Like simple_switch, a table ignores the bits of a value that its key's own mask hides."""

from tasuki.p4 import Masked, Match, Range


def visible_part(match: Match, visible_bits: int) -> Match:
    if isinstance(match, Range):
        return Range(match.low & visible_bits, match.high)
    return Masked(match.value & visible_bits, match.mask)
