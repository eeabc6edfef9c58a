"""A real process probe that can make a frozen node pass for one that is only waiting for a core."""

import contextlib
import os

from tasuki.wire.process_probe import ProcessProbe


@contextlib.contextmanager
def process_probe_of(directory):
    """Gives the pids to look at, by node. For any other it looks at itself, and so finds it working."""
    pids, names = {}, {addresses.device_id: name for name, addresses in directory.nodes.items()}
    (address,) = {addresses.process_probe for addresses in directory.nodes.values()}

    def pid_of(device_id):
        return pids.get(names.get(device_id), os.getpid())

    with contextlib.closing(ProcessProbe(address, directory.keyring, pid_of)):
        yield pids
