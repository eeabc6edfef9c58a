"""A large feed goes in pieces, which may be lost, repeated or late."""

from random import Random

import pytest

from tasuki.entries import ItemKind, Space
from tasuki.forwarding.feeds import PIECE_BYTES, Fed, Feed, FeedAssembly, FeedRecord, piece_of


def large_feed(number, random):
    def record(revision):
        sizes = random.choices([1, PIECE_BYTES // 3, PIECE_BYTES, PIECE_BYTES + 1], k=3)
        return FeedRecord(
            revision, {Space(ItemKind.ROW, f"t{n}"): random.randbytes(each) for n, each in enumerate(sizes)}
        )

    return Feed(
        number,
        1,
        0,
        3,
        6,
        (record(4), record(5), FeedRecord(6, {Space(ItemKind.ROW, "t"): bytes(PIECE_BYTES)})),
        2,
        5,
    )


@pytest.mark.parametrize("seed", range(10))
def test_a_feed_is_reassembled_whole_despite_stray_pieces_of_itself_and_of_an_earlier_feed(seed):
    random, assembly = Random(seed), FeedAssembly()
    earlier, feed = large_feed(7, random), large_feed(8, random)
    outcome, wanted, strays = None, 0, 6
    while not isinstance(outcome, Feed) or outcome.number != feed.number:
        if strays and random.random() < 0.3:
            strays, stray = strays - 1, random.choice([earlier, feed])
            outcome = assembly.add(piece_of(stray, random.randrange(piece_of(stray, 0).pieces)))
        else:
            piece = piece_of(feed, wanted)
            assert sum(record.size_bytes for record in piece.records) <= PIECE_BYTES
            outcome = assembly.add(piece)
            wanted = outcome.next_piece if isinstance(outcome, Fed) else 0
        assert isinstance(outcome, Fed) or outcome in (earlier, feed)
