"""Fills any program's tables with random rows, so that lookups cost what they would in service."""

from random import Random

from tasuki import p4

# Tables that cannot hold the rows asked for are filled this far, which leaves an edit room for its bank.
_SHARE_OF_A_SMALL_TABLE = 0.75
_DRAWS_PER_ROW = 2


def fill_entries(program: p4.Program, entries: p4.Entries, rows: int) -> p4.Entries:
    """Returns the entries, with rows added to each table until it has `rows`, or its key allows no more.

    What is drawn depends only on the table, so that two versions of a program share most of their rows.
    Packets may hit the new rows, so the program's outputs change.
    """
    filled = dict(entries.tables)
    for name, table in program.tables().items():
        if table.keys and not table.const_entries:
            wanted = rows if table.max_size >= rows else int(table.max_size * _SHARE_OF_A_SMALL_TABLE)
            filled[name] = _filled(program, table, entries.of(name), wanted)
    return p4.Entries(filled)


def _filled(program: p4.Program, table: p4.Table, held: p4.TableEntries, wanted: int) -> p4.TableEntries:
    """Adds rows to a table.

    They use actions with parameters, since other actions mostly drop, or else the default action.
    """
    actions = [action for action in table.actions if action.parameters]
    default = held.default or table.default
    if not actions and not default:
        return held
    widths = [program.bits(key.field) for key in table.keys]
    random, rows, matches = Random(table.name), list(held.rows), {row.match for row in held.rows}
    for _ in range(wanted * _DRAWS_PER_ROW):
        if len(rows) >= wanted:
            break
        match = tuple(_match(key, bits, random) for key, bits in zip(table.keys, widths, strict=True))
        if default and not actions:
            call, priority = default, 0
        else:
            call = _call(random.choice(actions), random)
            priority = random.randint(1, wanted) if table.has_priorities else 0
        if match not in matches:
            matches.add(match)
            rows.append(p4.Entry(match, (call,), priority))
    return p4.TableEntries(p4.by_precedence(rows, priorities=table.has_priorities), held.default)


def _match(key: p4.Key, bits: int, random: Random) -> p4.Match:
    ones = (1 << bits) - 1
    value = random.getrandbits(bits) & (ones if key.mask is None else key.mask)
    match key.kind:
        case "range":
            return p4.Range(value, min(ones, value + random.getrandbits(random.randint(0, bits // 2))))
        case "lpm":
            mask = ones & -1 << random.randint(0, bits // 2)
        case "ternary":
            mask = random.getrandbits(bits)
        case "exact":
            mask = ones
    return p4.Masked(value & mask, mask)


def _call(action: p4.Action, random: Random) -> p4.Call:
    return p4.Call(action.name, tuple(random.getrandbits(parameter.bits) for parameter in action.parameters))
