"""A machine's loader: it parses and compiles each segment once, for all the machine's switches.

Switches share their parent's memory pages until they write to them, and parsing one program dirties 6 MB.
So a switch hands that work over. The loader holds nothing that cannot be worked out again, and a switch
whose request fails is sent its change again. See journal/decisions/one-loader-for-a-machine.md.

```
client       what a switch calls: start here
service      the socket that switches inherit, and the start of a loader when a request comes
dispatcher   which worker does which job and when, and the cache of results
workers      the processes that do one job at a time
parcels      a request or a result, in a memory file that is handed on without a copy
```
"""

from tasuki.emulator.loader.client import Loader
from tasuki.emulator.loader.dispatcher import LoaderLimits, workers_that_fit
from tasuki.emulator.loader.parcels import WithWords
from tasuki.emulator.loader.service import LoaderService, own_loader
from tasuki.emulator.loader.workers import KEPT_PROGRAMS

__all__ = [
    "KEPT_PROGRAMS",
    "Loader",
    "LoaderLimits",
    "LoaderService",
    "WithWords",
    "own_loader",
    "workers_that_fit",
]
