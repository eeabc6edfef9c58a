"""How the commands word the reasons of a refusal."""

from tasuki import api
from tasuki.cli.display.words import reasons


def test_subjects_that_have_commas_of_their_own_get_a_line_each():
    def lines(*subjects: str) -> int:
        return len(
            list(reasons([api.Reason(code="metadata_budget", message="Too wide.", subjects=subjects)]))
        )

    assert lines("leaf0", "leaf1") == 2
    assert lines("m.a would save 8 bits, from t1", "m.b would save 8 bits, from t2") == 3
