"""A node's write-ahead log of registers, on its disk.

`forwarding/machine/registers/log.py` says what is in it.

```
core    when the log is moved, synced and compacted: start here
files   its files, and what a next process makes of them
```
"""

from tasuki.emulator.node.register_log.core import RegisterLog

__all__ = ["RegisterLog"]
