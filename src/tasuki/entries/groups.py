"""How much room groups of actions take on a switch, which no table's size accounts for.

A switch keeps a group as a list of calls: each member as often as its weight says, and each padded to the
table's widest action. Rows that name one group share its list. So a few bytes can ask for gigabytes, and
files, writes and edits are all held to the limits here before anything is stored.
"""

from collections.abc import Mapping

from tasuki import p4
from tasuki.errors import InputError

MOST_CALLS = 4096
"""The most calls of one row or group, counting each member as often as its weight says."""
LARGEST_GROUP_BYTES = 1 << 20
MOST_GROUPS_BYTES = 64 << 20
"""The most bytes of all a deployment's groups."""
TOO_MANY_GROUPS = f"a deployment's groups may take {MOST_GROUPS_BYTES >> 20} MiB of a switch"

_STOCK_MEMBERS_FOR_A_ROW, _FEWEST_STOCK_MEMBERS = 8, 1 << 14
_WORD_BITS, _WORD_BYTES = 64, 8
_LARGEST_NAMES_BYTES = 4 << 20
"""The leader keeps, and lists, each member with the names of its action and parameters."""


def call_bytes(table: p4.TableSignature) -> int:
    """Return what one member takes: a word for its action, and whole words for each parameter."""
    words = [sum(_words(each.bits) for each in given) for given in table.actions.values()]
    return _WORD_BYTES * (1 + max(words, default=0))


def row_bytes(table: p4.TableSignature) -> int:
    """Return what each state of a written row takes, beside any list: its key twice, and its padded call."""
    key_bytes = _WORD_BYTES * sum(_words(key.bits) for key in table.keys)
    return 2 * key_bytes + (0 if table.has_selector else call_bytes(table))


def _words(bits: int) -> int:
    return -(-bits // _WORD_BITS) or 1


def most_calls(table: p4.TableSignature) -> int:
    """Return how many members one of a table's groups may have. Only very wide actions lower the limit."""
    names = [len(action) + sum(len(each.name) for each in given) for action, given in table.actions.items()]
    fitting = min(LARGEST_GROUP_BYTES // call_bytes(table), _LARGEST_NAMES_BYTES // max([1, *names]))
    return max(1, min(MOST_CALLS, fitting))


def most_stock_members(max_size: int) -> int:
    """Return how many members a table's groups may have in all on a stock switch, which allots them first."""
    return max(_STOCK_MEMBERS_FOR_A_ROW * max_size, _FEWEST_STOCK_MEMBERS)


def too_many_stock_members(table: str, members: int, max_size: int) -> str | None:
    if members <= (most := most_stock_members(max_size)):
        return None
    return f"groups of {table} would have {members} members in all, and a stock switch has room for {most}"


def check_groups(tables: Mapping[str, p4.TableSignature], entries: p4.Entries) -> None:
    """Raise `InputError` if the groups that a version starts with are too large. Each row has its own."""
    size_bytes = 0
    for name, table in tables.items():
        if table.has_selector:
            sizes = [len(row.calls) for row in entries.of(name).rows if len(row.calls) > 1]
            if max(sizes, default=0) * call_bytes(table) > LARGEST_GROUP_BYTES:
                raise InputError(
                    f"A row of table {name!r} has {max(sizes)} actions of {call_bytes(table)} bytes each, "
                    f"and one group may take {LARGEST_GROUP_BYTES >> 20} MiB."
                )
            size_bytes += sum(sizes) * call_bytes(table)
    if size_bytes > MOST_GROUPS_BYTES:
        raise InputError(f"Its entries' groups take {size_bytes >> 20} MiB, and {TOO_MANY_GROUPS}.")
