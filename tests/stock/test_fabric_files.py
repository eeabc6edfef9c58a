"""How a fabric names its stock switches, and which deployments may run on them."""

import json
from pathlib import Path

import pytest

from tasuki import api
from tasuki.cluster.stock_lab import with_stock_switches
from tasuki.errors import InputError
from tasuki.fabric import dump_fabric, dump_service, load_fabric, load_service
from tests.support.stock import EXAMPLES

EMULATED = load_fabric((EXAMPLES / "fabric.json").read_bytes())
STOCK = with_stock_switches(EMULATED, Path("/lab"))
PORTS = {"ports": [{"port": 1, "endpoint": "pod0-rack0", "vni": 1}]}


def test_a_stock_fabric_is_read_back_as_it_was_written_and_an_emulated_one_names_no_target():
    shown = api.Fabric.model_validate_json(dump_fabric(STOCK)).model_dump_json().encode()
    assert load_fabric(dump_fabric(STOCK)) == load_fabric(shown) == STOCK
    assert STOCK.is_stock and b"target" not in dump_fabric(EMULATED)


FAULTS = {
    "needs the HOST:PORT": lambda keys, first: first.pop("p4runtime"),
    "is not HOST:PORT": lambda keys, first: first.update(p4runtime="nowhere"),
    "must have the port to each": lambda keys, first: first["ports"].popitem(),
    "port 1 is given": lambda keys, first: first.update(ports=dict.fromkeys(first["ports"], 1)),
    "the address .* is given 2 times": lambda keys, first: keys["switches"][1].update(
        p4runtime=first["p4runtime"]
    ),
    "only with `target: bmv2`": lambda keys, first: keys["models"]["rmt4"].pop("target"),
    "cannot have stock switches as well": lambda keys, first: (
        keys["models"].update(plain={"stages": 1}),
        keys["switches"].append({"name": "other", "model": "plain"}),
    ),
}


@pytest.mark.parametrize("complaint", FAULTS)
def test_a_fault_is_named(complaint):
    keys = json.loads(dump_fabric(STOCK))
    FAULTS[complaint](keys, keys["switches"][0])
    with pytest.raises(InputError, match=complaint):
        load_fabric(keys)


def test_a_deployment_runs_on_stock_switches_only_if_it_says_so_and_is_then_charged_their_tag():
    with pytest.raises(InputError, match="Accept that with `stock: true`"):
        load_service(PORTS, STOCK)
    with pytest.raises(InputError, match="the fabric has none"):
        load_service(PORTS | {"stock": True}, EMULATED)
    service = load_service(PORTS | {"stock": True}, STOCK)
    assert service.tag_bytes == 14 and load_service(dump_service(service), STOCK) == service
