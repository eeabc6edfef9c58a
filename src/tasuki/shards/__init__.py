"""Cuts the tables and arrays that no switch can hold into shards. No I/O. See docs/reference/shards.md.

```
sharding     what is cut, and into how many shards of which size
choosing     the sharding that a program needs on some models of switch
tables       a table becomes a row of shards, of which the first that hits wins
steering     or else it gets a directory, which sends a packet to its one shard
forks        the segments of which a packet then runs only one
arrays       an array becomes slices, of which the index picks one
outlining    an action's statements become tables of their own, which may lie on other switches
rewriting    all of that, for a program
placement    which shard has which row
dividing     a file's entries, or a log's changes, by shard
```

Only segments, their banks and their feeds have shards. The store and the API always see the whole table.
"""

from tasuki.shards.choosing import MOST_SHARDS, choose_sharding, with_groups_untied
from tasuki.shards.dividing import Divider, sharded_entries, sharded_presets
from tasuki.shards.forks import Forks
from tasuki.shards.rewriting import program_for_banks, sharded_program
from tasuki.shards.sharding import UNSHARDED, ArrayShards, Sharding, Slice, TableShards, shard_name
from tasuki.shards.steering import has_keys_to_steer_by

__all__ = [
    "MOST_SHARDS",
    "UNSHARDED",
    "ArrayShards",
    "Divider",
    "Forks",
    "Sharding",
    "Slice",
    "TableShards",
    "choose_sharding",
    "has_keys_to_steer_by",
    "program_for_banks",
    "shard_name",
    "sharded_entries",
    "sharded_presets",
    "sharded_program",
    "with_groups_untied",
]
