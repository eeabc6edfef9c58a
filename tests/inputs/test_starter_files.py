"""The sample rows of a starter file can be read once their comment marks are gone."""

from dataclasses import replace

from tasuki import api, p4
from tasuki.client.starter import deployment_text
from tasuki.fabric import parse_value
from tests.support.programs.oversized import lookup_program


def test_a_sample_row_keeps_names_that_yaml_would_misread():
    program = lookup_program(4)
    table = program.tables()["big"]
    table = replace(table, keys=(replace(table.keys[0], name="hdr.tags[0].id[7:0]"),))
    ingress = p4.ControlFlow(program.ingress.start, {**program.ingress.nodes, "big": table})
    text = deployment_text(
        "no", "a.json", replace(program, ingress=ingress), [api.Port(port=1, endpoint="a", vni=1)]
    )
    rows = text[text.index("# entries:") :].replace("# ", "", 1).replace("\n# ", "\n")
    [row] = parse_value(rows.encode(), "starter.yaml")["entries"]["table_entries"]
    assert list(row["match"]) == ["hdr.tags[0].id[7:0]"]
