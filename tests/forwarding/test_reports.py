from msgspec import structs

from tasuki.forwarding import NodeReport, Phase, Progress
from tasuki.forwarding.reports import NO_REPORT, decode_report, encode_report, is_awaited, report_patch

CROWDED = NodeReport(
    "boot",
    1,
    generations=dict.fromkeys(range(500), Progress(Phase.AWAKE)) | {500: Progress(Phase.CLOSED)},
    counts={f"tenant-{index}": {"entered": index} for index in range(500)},
    probed={"neighbour": False},
    rejected="It does not fit.",
)


def encoded(last: NodeReport, report: NodeReport) -> bytes:
    return encode_report(last, report_patch(last, report))


def without(generation: int) -> NodeReport:
    return structs.replace(
        CROWDED, generations={n: each for n, each in CROWDED.generations.items() if n != generation}
    )


def test_a_report_costs_what_has_changed_however_many_deployments_cross_the_node():
    later = structs.replace(
        without(7), sequence=2, rejected=None, counts={**CROWDED.counts, "tenant-3": {"entered": 9}}
    )
    assert decode_report(CROWDED, encoded(CROWDED, later)) == later
    assert len(encoded(CROWDED, later)) < 100


def test_a_new_streams_first_report_keeps_nothing_of_the_last_streams():
    restarted = NodeReport("another boot", 1)
    assert decode_report(CROWDED, encoded(NO_REPORT, restarted)) == restarted
    assert decode_report(restarted, encoded(NO_REPORT, CROWDED)) == CROWDED


def test_the_removal_of_routes_is_awaited_only_if_they_had_not_closed():
    assert is_awaited(CROWDED, report_patch(CROWDED, without(7)), {})
    assert not is_awaited(CROWDED, report_patch(CROWDED, without(500)), {})
