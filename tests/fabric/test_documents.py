import json

import pytest
import yaml

from tasuki.errors import InputError
from tasuki.fabric import dump_fabric, dump_service, load_fabric, load_service, parse_document
from tasuki.workload import clos

FABRIC = clos()


def deployment():
    return {
        "name": "lb",
        "program": "lb.json",
        "ports": [
            {"port": 1, "endpoint": "pod0-rack0", "vni": 7, "deliver_to": "127.0.0.1:9000"},
            {"port": 2, "endpoint": "pod1-rack1", "vni": 8},
        ],
        "demand": [{"from": 1, "to": 2, "pps": 10, "packet_bytes": 256}],
    }


def test_a_fabric_reads_back_from_json_and_yaml():
    text = dump_fabric(FABRIC)
    assert load_fabric(text) == FABRIC
    assert load_fabric(yaml.safe_dump(json.loads(text)).encode()) == FABRIC


def test_a_service_reads_back():
    service = load_service(deployment(), FABRIC)
    assert (service.copies, service.max_hops, service.demand[0].to_port) == (2, None, 2)
    assert load_service(dump_service(service), FABRIC) == service


def test_uplinks_make_neighbours_but_have_no_capacity():
    assert set(FABRIC.neighbours["pod0-leaf0"]) == {"pod0-agg0", "pod0-agg1", "pod0-rack0"}
    assert FABRIC.capacity_mbps["pod0-leaf0", "pod0-agg0"] == 1000
    assert ("pod0-leaf0", "pod0-rack0") not in FABRIC.capacity_mbps


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda d: d["links"][3].update(a="pod0-ag0"), r"links\[3\].*Did you mean 'pod0-agg0'"),
        (lambda d: d["links"].append(d["links"][0]), "given 2 times"),
        (lambda d: d["links"][1].update(mbps=0), r"links\[1\].mbps"),
        (lambda d: d["switches"][2].update(model="rmt"), r"switches\[2\].*no model"),
        (lambda d: d["endpoints"][0].update(name="pod0-agg0"), "given 2 times"),
        (lambda d: d["models"]["rmt12"].update(stage=3), "Did you mean 'stages'"),
        (lambda d: d.pop("mtu_bytes"), "mtu_bytes"),
    ],
)
def test_a_bad_fabric_is_rejected_with_the_place_of_the_error(spoil, message):
    document = json.loads(dump_fabric(FABRIC))
    spoil(document)
    with pytest.raises(InputError, match=message):
        load_fabric(document)


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda d: d.update(max_hop=3), "Did you mean 'max_hops'"),
        (lambda d: d["ports"][1].update(endpoint="pod1-rak1"), r"ports\[1\].*'pod1-rack1'"),
        (lambda d: d["ports"][1].update(vni=7), "VNI 7"),
        (lambda d: d["ports"][0].update(deliver_to="nowhere"), r"ports\[0\].deliver_to"),
        (lambda d: d["demand"][0].update(to=9), r"demand\[0\]: port 9"),
        (lambda d: d["demand"][0].update(pps=float("nan")), r"demand\[0\].pps"),
        (lambda d: d.update(copies=0), "copies"),
    ],
)
def test_a_bad_service_is_rejected_with_the_place_of_the_error(spoil, message):
    document = deployment()
    spoil(document)
    with pytest.raises(InputError, match=message):
        load_service(document, FABRIC)


@pytest.mark.parametrize("text", [b"{", b"[]", b"\xff\xfe\x00", b"a: [", b""])
def test_broken_text_is_an_input_error(text):
    with pytest.raises(InputError):
        load_fabric(text)


@pytest.mark.parametrize(
    "text", ["52:54:00:12:34:56", "1:2:3:4:5:6:7:8", "010", "no", "2027-01-05", "1:30.5"]
)
def test_values_that_only_yaml_1_1_would_convert_stay_text(text):
    assert parse_document(f"key: {text}".encode(), "It") == {"key": text}


def test_yaml_has_its_usual_numbers_and_words():
    values = parse_document(b"key: [0, -7, 1_000, 0x1F, 0o17, 0b11, 0.5, 1.0e+3, true, null]\nnone:", "It")
    assert values == {"key": [0, -7, 1000, 31, 15, 3, 0.5, 1000.0, True, None], "none": None}


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "It is empty."),
        ("# To do\n", "It is empty."),
        ("copies: 2\nname:\N{NO-BREAK SPACE}a\nports: []\n", "Line 2 has a no-break space."),
        ("name:\N{NO-BREAK SPACE}a\nports: []\n", "Line 1 has a no-break space."),
    ],
)
def test_a_fault_that_cannot_be_seen_in_the_text_is_named(text, complaint):
    with pytest.raises(InputError, match=complaint):
        parse_document(text.encode(), "It")


@pytest.mark.parametrize("comment", ["// Exported today", "/* Exported today */"])
def test_a_comment_in_front_of_json_is_named_as_the_fault(comment):
    with pytest.raises(InputError, match="begins with a comment"):
        parse_document(f'{comment}\n{{\n "name": "lab"\n}}'.encode(), "It")
