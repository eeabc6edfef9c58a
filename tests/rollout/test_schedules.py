"""What a rehearsal has found is what the planner can do, whatever is admitted in between."""

from dataclasses import replace

from tasuki.fabric import Demand, Fabric
from tasuki.rollout import Build, intent
from tasuki.rollout.admission import place_job
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.simulator.tenants import MODEL


def with_a_large(made: Fabric, switch: str) -> Fabric:
    large = replace(made.switches[switch], model=replace(MODEL, name="large", stages=4))
    return replace(made, switches={**made.switches, switch: large})


def between(cluster: Scenario, name: str, segments: str, *racks: str, **options) -> Build:
    """One that fills a switch, with a port at each of these racks."""
    numbers = tuple(sorted(cluster.fabric.endpoints).index(rack) for rack in racks)
    return cluster.build(name, segments, racks=numbers, **{"blocks": 9, "copies": 1} | options)


def deploy_on(cluster: Scenario, hosts: str, build: Build, avoid: str = "") -> None:
    name = build.chain.name
    job = place_job(cluster.situation, name, build.chain, None)
    room = replace(job.occupancy, pinned=frozenset(cluster.fabric.switches).difference(hosts))
    placement = replace(job, occupancy=room, avoid=frozenset(avoid)).run(cluster.network)
    cluster.acknowledge(name, build, placement)
    cluster.settle()


def submit(cluster: Scenario, build: Build) -> object:
    return cluster.answer(cluster.send_version(build.chain.name, build))


def test_the_routes_between_a_flip_and_the_last_copy_are_charged():
    """With c on p alone, its traffic from the west takes w-n, which is the only way round q for a."""
    links = "hw9 wq9 qf9 fe9 wn3 np9 pg9 ge9"
    cluster = Scenario(fabric(links, "qph", west="w", north="n", far="h", east="e"))

    def version_of_c(segments: str) -> Build:
        build = between(cluster, "c", segments, "west", "east", "north", copies=2)
        service = replace(build.chain.service, demand=(Demand(1, 2, 1000, 256), Demand(3, 2, 1000, 256)))
        return replace(build, chain=replace(build.chain, service=service))

    deploy_on(cluster, "qp", version_of_c("x"))
    deploy_on(cluster, "h", between(cluster, "a", "x", "far", "east"))
    submit(cluster, version_of_c("y"))
    cluster.wait(1)
    cluster.expect_nothing_lost()


def with_a_paused_edit_that_needs_m() -> Scenario:
    """Both b and c cross m. b can go round by x or y, c only by y, and each has room for one of them."""
    racks = {"from_b": "mxy", "from_c": "my"} | {f"at_{name}": name for name in "bcvxf"}
    made = fabric("me9 xf3 fe9 yu3 ug9 ge9 eb9 ec9 vm9", "bcvxm", **racks)
    cluster = Scenario(with_a_large(made, "m"))
    for name in "bc":
        deploy_on(cluster, name, between(cluster, name, "x", f"from_{name}", f"at_{name}"))
    deploy_on(cluster, "v", between(cluster, "v", "x", "at_v", "at_v", pps=1))
    cluster.change(intent.pause, "v", "tenant", paused=True)
    submit(cluster, between(cluster, "v", "y", "at_v", "at_v", pps=1, blocks=20))
    assert cluster.deployment("v").version == 2
    return cluster


def test_a_new_deployment_is_not_admitted_onto_the_detour_that_an_acknowledged_edit_needs():
    cluster = with_a_paused_edit_that_needs_m()
    submit(cluster, between(cluster, "a", "x", "at_x", "at_f"))
    cluster.wait(2)
    cluster.change(intent.pause, "v", "tenant", paused=False)
    cluster.expect_nothing_lost()
