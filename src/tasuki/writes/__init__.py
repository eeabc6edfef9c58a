"""Takes a write from its decision to the store and to the switches. No I/O. See docs/reference/entries.md.

```
writer        the state machine: saves, feeds, answers and compaction, for all deployments
deployment    one deployment's entries and revisions
requests      a write as it is asked for, and as it is answered
replaying     the entries that a log leaves of a base
saved_logs    a log that is kept for a deleted deployment, or taken from a backup
two_banks     the room in tables that hold two versions' rows
sharded       a log as the switches of a sharded table need it
versions      a write, applied to every version that still serves
feeding       which host is sent what, and which revision is live
log           the records, their keys in the store, and how they are compacted
rates         how fast a tenant may write
```
"""

from tasuki.writes.deployment import DeploymentWrites, KeptEntries
from tasuki.writes.log import compact, origin_of
from tasuki.writes.rates import Rates
from tasuki.writes.requests import Repeatable, Write, WriteOutcome
from tasuki.writes.writer import Writer

__all__ = [
    "DeploymentWrites",
    "KeptEntries",
    "Rates",
    "Repeatable",
    "Write",
    "WriteOutcome",
    "Writer",
    "compact",
    "origin_of",
]
