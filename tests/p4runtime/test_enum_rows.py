"""No edit gives a written row another member of a plain enum unasked."""

from tests.p4runtime.test_heritage import losses
from tests.p4runtime.test_keeping import PLAIN, submit, write
from tests.support.programs.lab import route


def keyed_on(*members: str, **keys) -> dict:
    """Return a program whose key is given a member of an enum, as p4c shows that in its JSON."""
    program = PLAIN.program()
    program["enums"] = [{"name": "state_t", "entries": [[name, n] for n, name in enumerate(members)]}]
    operands = [{"type": "field", "value": ["h", "a"]}, {"type": "hexstr", "value": "0x00000000"}]
    source = {"filename": "lab.p4", "line": 1, "source_fragment": "h.a = state_t"}
    action = next(each for each in program["actions"] if each["name"] == "old_rule")
    action["primitives"].append({"op": "assign", "parameters": operands, "source_info": source})
    return PLAIN.keys(**keys) | {"program": program}


def test_an_edit_that_renumbers_a_member_is_refused_only_while_a_written_row_has_it(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED"))
    write(switch, insert=[route(0, 10), route(1, 11)])
    for keeps in (None, True):
        reordered = keyed_on("NEW", "TRUSTED", "BLOCKED", keep_entries=keeps)
        assert losses(switch, **reordered) == [("data_loss", "routes")]
    write(switch, delete=[route(1)])
    assert submit(switch, **reordered).version == 2
