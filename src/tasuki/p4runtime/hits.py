"""What a switch tells the leader of the hits on a table's rows. `idle.py` says how it is used."""

from collections.abc import Mapping

import msgspec


class Hits(msgspec.Struct, frozen=True):
    """A segment counts a table's hits apart for each of its replicas, whose ids are consecutive numbers.

    The first id is random, so the ids of different switches and boots differ. `packets` are by replica and by
    a row's cell. The replicas before `oldest_id` had stopped when the newest began.
    """

    packets: Mapping[int, Mapping[int, int]] = {}
    oldest_id: int = 0
    next_id: int = 0
