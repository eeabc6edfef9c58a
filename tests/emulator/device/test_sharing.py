"""How often a node that keeps changing shares its pages again."""

from itertools import pairwise

from tasuki.emulator.device.sharing import GAP_WHEN_SCARCE_S, LONGEST_GAP_S, SharingGaps
from tasuki.system.memory import share_in_use


def turns_in_an_hour(*, is_scarce: bool, is_busy: bool = False) -> list[int]:
    gaps = SharingGaps()
    return [now_s for now_s in range(3600) if gaps.take_turn(now_s, lambda: is_scarce, is_busy=is_busy)]


def test_it_shares_at_once_and_then_ever_more_rarely():
    turns_s = turns_in_an_hour(is_scarce=False)
    gaps_s = [later - earlier for earlier, later in pairwise(turns_s)]
    assert turns_s[0] == 0
    assert gaps_s == sorted(gaps_s)
    assert gaps_s[0] < gaps_s[-1] == LONGEST_GAP_S


def test_it_stays_frequent_while_memory_is_scarce():
    assert {b - a for a, b in pairwise(turns_in_an_hour(is_scarce=True))} == {GAP_WHEN_SCARCE_S}


def test_it_waits_while_packets_need_the_cores_unless_memory_is_scarce():
    assert not turns_in_an_hour(is_scarce=False, is_busy=True)
    assert turns_in_an_hour(is_scarce=True, is_busy=True) == turns_in_an_hour(is_scarce=True)


def test_some_of_this_machines_memory_is_in_use():
    assert 0 < share_in_use() < 1
