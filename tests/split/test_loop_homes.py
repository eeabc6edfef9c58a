"""Values travel in a loop's first round only in a header that is on the wire whenever they are."""

from random import Random

from tasuki import p4
from tasuki.split import ALL_PASSES
from tasuki.split.parsing.wire import wire_format
from tests.split.test_written_segments import with_parser
from tests.support.chains import differences, split_at_random
from tests.support.programs.drawing import draw
from tests.support.programs.looping import looping_program
from tests.support.programs.samples import header


def test_a_header_that_a_round_extracts_twice_keeps_the_first_extraction_as_its_home():
    again = p4.Case((p4.Masked(1, 0xFF),), "option")
    state = p4.ParserState("option", (p4.Extract("option"),) * 2, (p4.Field("option", "kind"),), (again,))
    wire = wire_format(with_parser(state, headers=[header("option", kind=8, value=64)]))
    assert wire.homes["option"] == wire.order[1]


def test_a_frame_that_ends_between_two_extractions_of_a_header_keeps_its_values():
    seed = 4102261
    whole, random = looping_program(Random(seed)), Random(seed)
    entries, packets = draw(whole, seed)
    for _ in ALL_PASSES:  # As the fuzzer drew it.
        random.random()
    chain = split_at_random(whole, random, ALL_PASSES)
    assert not differences(whole, chain, entries, sorted(packets, key=lambda packet: packet[0]))
