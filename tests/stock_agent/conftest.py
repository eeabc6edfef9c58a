from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from tasuki.client import Client
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.stock_lab import with_stock_switches
from tasuki.fabric import Fabric
from tests.support.cluster import FABRIC
from tests.support.stock import LABS, short_folder


@dataclass
class Rig:
    fabric: Fabric
    lab: object
    cluster: RunningCluster
    client: Client
    stack: ExitStack


@pytest.fixture(params=LABS)
def new_lab(request):
    return request.param


@pytest.fixture
def rig(new_lab, tmp_path):
    with ExitStack() as stack:
        folder = stack.enter_context(short_folder())
        fabric = with_stock_switches(FABRIC, folder)
        lab = stack.enter_context(new_lab(fabric, folder))
        cluster = stack.enter_context(running_cluster(fabric, tmp_path))
        yield Rig(fabric, lab, cluster, stack.enter_context(Client.from_state(tmp_path)), stack)
