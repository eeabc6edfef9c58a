"""The methods of `Client` for the fabric, its maintenance and its machines."""

import time
from collections.abc import Callable
from itertools import chain

from tasuki import api
from tasuki.client.calls import POLL_S, READ_TIMEOUT_S, SOLVE_TIMEOUT_S, Calls, api_path
from tasuki.client.transport import HttpRequest
from tasuki.errors import NotFoundError, UnavailableError


class FabricCalls(Calls):
    """The operator's requests about switches, links, racks and machines."""

    def drain(self, name: str, wanted: api.MaintenanceRequest) -> api.Maintenance:
        return self._tell(api.Maintenance, "PUT", wanted, "maintenance", name)

    def plan_drain(self, name: str, wanted: api.MaintenanceRequest) -> api.MaintenancePlan:
        return self._tell(api.MaintenancePlan, "POST", wanted, "maintenance", name, "plan")

    def wait_until_drained(
        self,
        name: str,
        *,
        timeout_s: float = 600.0,
        on_progress: Callable[[api.Maintenance], object] = lambda _: None,
    ) -> api.Maintenance:
        """Until it is ready, or blocked."""
        deadline_s = time.monotonic() + timeout_s
        request = HttpRequest("GET", api_path("maintenance", name), READ_TIMEOUT_S, query={"wait": "true"})
        answers = chain([self.maintenance(name)], self._watch(api.Maintenance, request))
        while (maintenance := next(answers)).state == "draining":
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"After {timeout_s:.0f} s, {name} is still draining. It goes on.")
            on_progress(maintenance)
        return maintenance

    def undrain(self, name: str) -> None:
        self._do("DELETE", "maintenance", name)

    def maintenance(self, name: str) -> api.Maintenance:
        return self._get(api.Maintenance, "maintenance", name)

    def all_maintenance(self) -> list[api.Maintenance]:
        return self._get(list[api.Maintenance], "maintenance")

    def fabric(self) -> api.Fabric:
        return self._get(api.Fabric, "fabric")

    def fabric_status(self) -> api.FabricStatus:
        return self._get(api.FabricStatus, "fabric", "status")

    def plan_fabric(self, body: bytes) -> api.FabricPlan:
        """`body` is a whole fabric file, as JSON or YAML."""
        return self._ask(
            api.FabricPlan, HttpRequest("POST", api_path("fabric", "plan"), SOLVE_TIMEOUT_S, body)
        )

    def apply_fabric(self, body: bytes) -> api.FabricPlan:
        """Begin a change of the fabric. It returns once the change is durable, before it is done."""
        return self._ask(api.FabricPlan, HttpRequest("PUT", api_path("fabric"), SOLVE_TIMEOUT_S, body))

    def fabric_change(self) -> api.FabricChange:
        return self._get(api.FabricChange, "fabric", "change")

    def wait_for_fabric(
        self, *, timeout_s: float = 1800.0, on_progress: Callable[[api.FabricChange], object] = lambda _: None
    ) -> api.FabricChange:
        """Until the change is done, or blocked."""
        deadline_s = time.monotonic() + timeout_s
        while (change := self.fabric_change()).state != "done" and not change.blocked:
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"After {timeout_s:.0f} s the change still waits for {change.waiting_for}. It goes on."
                )
            on_progress(change)
            time.sleep(POLL_S)
        return change

    def machines(self) -> list[api.Machine]:
        return self._get(list[api.Machine], "machines")

    def machine(self, name: str) -> api.Machine:
        known = {each.name: each for each in self.machines()}
        if name not in known:
            raise NotFoundError(f"There is no machine named {name}. There are: {', '.join(known)}.")
        return known[name]

    def say_machine_is_off(self, name: str) -> api.Machine:
        return self._ask(api.Machine, HttpRequest("PUT", api_path("machines", name, "off"), SOLVE_TIMEOUT_S))

    def wait_until_off(self, name: str, *, timeout_s: float = 300.0) -> api.Machine:
        """Wait until a machine that was declared off is given up, or answers after all."""
        deadline_s = time.monotonic() + timeout_s
        while (machine := self.machine(name)).off_in_s:
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"Machine {name} is given up in {machine.off_in_s:.0f} s.")
            time.sleep(POLL_S)
        return machine

    def move_nodes(self, wanted: api.MoveRequest) -> api.Move:
        return self._tell(api.Move, "PUT", wanted, "fabric", "move")

    def move(self) -> api.Move:
        return self._get(api.Move, "fabric", "move")

    def wait_until_moved(
        self, *, timeout_s: float = 1800.0, on_progress: Callable[[api.Move], object] = lambda _: None
    ) -> api.Move:
        """Wait until every node answers on its new machine, or all remaining nodes are blocked."""
        deadline_s = time.monotonic() + timeout_s
        while (move := self.move()).waiting_for and not move.blocked:
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"The move still waits for {move.waiting_for}. It goes on.")
            on_progress(move)
            time.sleep(POLL_S)
        return move

    def cancel_move(self) -> None:
        self._do("DELETE", "fabric", "move")

    def switch(self, name: str) -> api.SwitchDetail:
        return self._get(api.SwitchDetail, "switches", name)

    def switches(self) -> list[api.Switch]:
        return self._get(list[api.Switch], "switches")

    def capacity(self) -> api.Capacity:
        return self._get(api.Capacity, "capacity", timeout_s=SOLVE_TIMEOUT_S)

    def endpoint(self, name: str) -> api.Endpoint:
        return self._get(api.Endpoint, "endpoints", name)

    def endpoints(self) -> list[api.Endpoint]:
        return self._get(list[api.Endpoint], "endpoints")

    def capture(self, wanted: api.CaptureRequest) -> list[api.CapturedPacket]:
        return self._tell(list[api.CapturedPacket], "POST", wanted, "captures")
