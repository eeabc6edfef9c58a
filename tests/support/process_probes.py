"""A real process probe that can make a frozen node pass for one that is only waiting for a core."""

import contextlib
import os

from tasuki.wire.process_probe import ProcessProbe, state_of_process


@contextlib.contextmanager
def process_probe_of(directory):
    """Gives the pids to look at, by node. For any other it looks at itself, and so finds it working."""
    pids, names = {}, {addresses.device_id: name for name, addresses in directory.nodes.items()}
    (address,) = {addresses.process_probe for addresses in directory.nodes.values()}

    def state_of(device_id):
        return state_of_process(pids.get(names.get(device_id), os.getpid()))

    with contextlib.closing(ProcessProbe(address, directory.keyring, state_of)):
        yield pids
