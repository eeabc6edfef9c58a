"""Compares a fabric's switch models: which is the usual one, and which are scarce."""

from collections import Counter
from collections.abc import Iterable

from tasuki.fabric import Switch, SwitchModel

_PLENTY = 2 / 3
"""A model is plentiful if this share of all room is in switches that are at least as large.

Segments that were cut for such a model can fill half of the fabric, and leave some slack.
"""


def size(model: SwitchModel) -> float:
    """Ranks a model. Stages count most, since they bound chains of tables as well as memory."""
    tables, sram_blocks, tcam_blocks, arrays = model.per_stage
    return float(model.stages * (tables * sram_blocks * (tcam_blocks + 1) * (arrays + 1)) ** 0.2)


class Census:
    """Counts the programmable switches of each model. `models` are sorted from the largest down."""

    def __init__(self, switches: Iterable[Switch]) -> None:
        programmable = [switch for switch in switches if switch.model.stages]
        self._counts = Counter(switch.model for switch in programmable)
        self.models = sorted(self._counts, key=size, reverse=True)
        self.switches = self._counts.total()
        whole_models = set(filter(self.is_whole, self.models))
        self.whole_switches = frozenset(each.name for each in programmable if each.model in whole_models)

    def hosts_for(self, model: SwitchModel) -> int:
        """Counts the switches that can hold any segment that was cut for this model."""
        return sum(count for other, count in self._counts.items() if other.covers(model))

    def share_for(self, model: SwitchModel) -> float:
        """The share of all room that is in switches at least as large as this model."""
        room = {other: count * size(other) for other, count in self._counts.items()}
        return sum(room[other] for other in room if other.covers(model)) / (sum(room.values()) or 1)

    def is_whole(self, model: SwitchModel) -> bool:
        """Whether a switch can hold any segment that was cut for a plentiful model. Others are scraps."""
        return model.stages > 0 and all(
            model.covers(other) for other in self.models if self.is_plentiful(other)
        )

    def is_plentiful(self, model: SwitchModel) -> bool:
        return self.share_for(model) >= _PLENTY
