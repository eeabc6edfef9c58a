"""The demo's steps."""

import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import TypeVar

from rich.console import Console

from tasuki import api
from tasuki.cli.demo import controller, scenes
from tasuki.cli.demo.stock import for_a_lab
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.cluster.stock_lab import running_lab
from tasuki.emulator.traffic import Traffic, TrafficVersion
from tasuki.errors import TasukiError
from tasuki.fabric import load_fabric
from tasuki.net import frames
from tasuki.wire.p4runtime.connect import Credentials

_REFRESH_S = 0.1
_MAINTENANCE = "demo"

Result = TypeVar("Result")


def give_tour(examples: Path, state: Path, *, pause_s: float, stay: bool, stock: bool = False) -> bool:
    """Whether every packet was accounted for, and right."""
    console, fabric = Console(highlight=False), load_fabric((examples / "fabric.json").read_bytes())
    with ExitStack() as stack:
        console.print(scenes.heading("Starting a fabric"), scenes.fabric(fabric), sep="\n")
        with console.status("A process for each switch"):
            if stock:
                examples, fabric = for_a_lab(examples, state / "lab")
                stack.enter_context(running_lab(fabric, state / "lab"))
            cluster = stack.enter_context(running_cluster(fabric, state))
        exercise = stack.enter_context(Exercise(examples, state))
        console.print(scenes.page(exercise.client.page_link()), soft_wrap=True)
        tour = _Tour(console, cluster, exercise, pause_s)
        tour.deploy()
        traffic = stack.enter_context(exercise.traffic(exercise.demand_pps))
        tour.send(traffic)
        for version in exercise.edits:
            tour.edit(traffic, version)
        tour.write(traffic)
        tour.drain(traffic)
        with console.status("Counting"):
            account = exercise.finish(traffic)
        console.print(scenes.heading("The account"))
        console.print(scenes.account(account, exercise.client.deployments(), fabric.metadata_budget_bytes))
        if stay:
            page = scenes.page(exercise.client.page_link())
            console.print(scenes.heading("Staying up, until Ctrl-C"), page, sep="\n", soft_wrap=True)
            console.print(scenes.invitation(state), soft_wrap=True)
            traffic.set_scale(1)
            with suppress(KeyboardInterrupt):
                tour.watch(traffic, float("inf"))
        else:
            console.print("\nTo look around, keep it up: [bold]tasuki demo --stay")
    return scenes.is_faultless(account)


class _Tour:
    def __init__(self, console: Console, cluster: RunningCluster, exercise: Exercise, pause_s: float) -> None:
        self._console = console
        self._cluster = cluster
        self._exercise = exercise
        self._client = exercise.client
        self._pause_s = pause_s
        self._told = 0

    def deploy(self) -> None:
        self._console.print(scenes.heading("Deploying programs that are too deep for one switch"))
        with self._console.status("Splitting, placing and programming"):
            if refused := self._exercise.deploy():
                raise TasukiError(f"The fabric refused {', '.join(refused)}.")
        deployments = self._client.deployments()
        self._console.print(scenes.routes([(d, self._client.routes(d.name)) for d in deployments]))
        self._told = self._client.events()[-1].serial

    def send(self, traffic: Traffic) -> None:
        self._console.print(scenes.heading(f"Sending {self._exercise.demand_pps:,.0f} packets a second"))
        self._console.print("  Each that comes back is compared with what the unsplit program makes of it.")
        self.watch(traffic, self._pause_s)

    def edit(self, traffic: Traffic, version: TrafficVersion) -> None:
        self._console.print(scenes.heading(f"Editing {version.name}, as in edits/{version.path.name}"))
        before = self._reprogrammings()
        outcome = self._narrate(traffic, lambda: self._exercise.edit(traffic, version))
        if outcome.live_s is None:
            raise TasukiError(f"The fabric refused {outcome.file}.")
        self._console.print(scenes.edited(outcome.live_s, self._reprogrammings() - before))
        self.watch(traffic, self._pause_s)

    def write(self, traffic: Traffic) -> None:
        name = controller.DEPLOYMENT
        self._console.print(
            scenes.heading(f"A P4Runtime controller adds an entry to {name}, as to one switch")
        )
        frame = frames.build(controller.SOURCE, controller.DESTINATION, tcp=True)
        packet = api.TraceRequest(port=1, frame=frame.hex())
        self._console.print(scenes.fate(controller.DESTINATION, self._client.trace(name, packet)))
        credentials = Credentials(self._cluster.api, self._cluster.token)
        took_s = self._narrate(traffic, lambda: controller.add_route(credentials))
        words = f"Its route to {controller.NETWORK} is durable and live after {1000 * took_s:.0f} ms."
        self._console.print(scenes.done(words))
        self._console.print(scenes.fate(controller.DESTINATION, self._client.trace(name, packet)))
        self.watch(traffic, self._pause_s)

    def drain(self, traffic: Traffic) -> None:
        name = self._exercise.firsts[-1].name
        route = max(self._client.routes(name).routes, key=lambda route: route.share)
        switch = route.path[route.runs[-1]]
        self._console.print(scenes.heading(f"Draining {switch}, which runs part of {name}"))
        self._client.drain(_MAINTENANCE, api.MaintenanceRequest(switches=[switch]))
        if self._narrate(traffic, lambda: self._client.wait_until_drained(_MAINTENANCE)).blocked:
            raise TasukiError(f"{switch} could not be drained.")
        self._cluster.stop(switch)
        self._console.print(scenes.done(f"{switch} is powered off, and traffic flows on."))
        self.watch(traffic, self._pause_s)
        self._cluster.start(switch)
        self._client.undrain(_MAINTENANCE)
        self._console.print(scenes.done(f"{switch} is powered on, and given back."))
        self.watch(traffic, self._pause_s)

    def watch(self, traffic: Traffic, duration_s: float) -> None:
        until_s = time.monotonic() + duration_s
        self._follow(traffic, lambda: time.monotonic() > until_s)

    def _narrate(self, traffic: Traffic, step: Callable[[], Result]) -> Result:
        # Unlike an executor, this pool does not make Ctrl-C wait for the step.
        with ThreadPool(1) as pool:
            outcome = pool.apply_async(step)
            self._follow(traffic, outcome.ready)
            return outcome.get()

    def _follow(self, traffic: Traffic, is_over: Callable[[], bool]) -> None:
        """Prints the orchestrator's timeline as it grows, above a running count of packets."""
        with self._console.status("") as status:
            over = False
            while not over:
                time.sleep(_REFRESH_S)
                over = is_over()
                for event in self._client.events(after=self._told):
                    self._console.print(scenes.event(event))
                    self._told = event.serial
                status.update(scenes.running_count(traffic.report().total))

    def _reprogrammings(self) -> int:
        return sum(event.kind == "reprogrammed" for event in self._client.events())
