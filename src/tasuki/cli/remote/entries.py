"""`tasuki entries`: a deployment's tables, as if they were all on one switch."""

import itertools
import json
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from tasuki.cli.remote.options import Name, remote
from tasuki.values.printable import printable, printable_json

if TYPE_CHECKING:
    from tasuki import api
    from tasuki.cli.remote.session import Session

app = typer.Typer(no_args_is_help=True, help="Read and write a deployment's table entries, under traffic.")

_LINES_AT_ONCE = 2000

TableName = Annotated[str | None, typer.Argument(help="By its name in the source, or the last part of that.")]
Words = Annotated[
    list[str] | None,
    typer.Argument(
        metavar="[KEY=MATCH]... [ACTION [PARAMETER=VALUE]...]",
        help="A match is VALUE, VALUE/PREFIX, VALUE&&&MASK or LOW..HIGH.",
    ),
]
Priority = Annotated[int, typer.Option(min=0, help="In a table with ternary or range keys. The higher wins.")]
Default = Annotated[bool, typer.Option("--default", help="The table's default action, which has no match.")]
RowsFile = Annotated[
    Path | None,
    typer.Option(
        "--file",
        "-f",
        help="Or all the rows of a runtime file, or of simple_switch_CLI commands, as one write.",
    ),
]


@app.command("list")
@remote
def list_entries(session: "Session", name: Name, table: TableName = None) -> None:
    """List entries, with every write so far. JSON is an entries file, so it leaves const entries out.

    Example:
      tasuki entries list firewall
    """
    from tasuki.cli import display
    from tasuki.client import rows

    tables = {each.name: each for each in session.client.tables(name)}
    head, found = session.client.stream_entries(
        name, table=rows.resolve(table, tables, "table") if table else None, const=not session.as_json
    )
    lines = _as_json(head, found) if session.as_json else display.entries(head, found, tables)
    printed, total = 0, sum(head.counts.values())
    with session.progress_bar("Listing") as report:
        while some := list(itertools.islice(lines, _LINES_AT_ONCE)):
            print((printable_json if session.as_json else printable)("\n".join(some)))
            if not sys.stdout.isatty():
                report(printed := printed + len(some), total)


def _as_json(head: "api.Entries", found: "Iterable[api.Row]") -> Iterator[str]:
    """Yield the lines of a JSON object, with one row on each line."""
    total = sum(head.counts.values())
    yield f'{{\n  "version": {head.version},\n  "revision": {head.revision},\n  "table_entries": ['
    for number, row in enumerate(found, 1):
        yield f"    {json.dumps(row)}{',' * (number < total)}"
    yield "  ]\n}"


@app.command()
@remote
def tables(session: "Session", name: Name) -> None:
    """List the tables that can be written to, with their keys, their actions and how full they are.

    Example:
      tasuki entries tables firewall
    """
    from tasuki.cli import display

    session.show(session.client.tables(name), display.tables)


@app.command()
@remote
def add(
    session: "Session",
    name: Name,
    table: TableName = None,
    words: Words = None,
    priority: Priority = 0,
    default: Default = False,
    file: RowsFile = None,
) -> None:
    """Insert an entry. When this returns it is durable, and every packet that enters meets it.

    Examples:
      tasuki entries add router ipv4_lpm dstAddr=10.0.9.0/24 ipv4_forward dstAddr=08:00:00:00:09:01 port=2
      tasuki entries add router -f more-routes.json
    """
    wanted = _rows(session, name, table, words, priority, default, file)
    _report(session, "Added", wanted, session.client.write(name, insert=wanted))


@app.command()
@remote
def modify(
    session: "Session",
    name: Name,
    table: TableName = None,
    words: Words = None,
    priority: Priority = 0,
    default: Default = False,
    file: RowsFile = None,
) -> None:
    """Give an entry, or with --default a table, another action. An entry keeps its rates and time-out.

    Examples:
      tasuki entries modify router ipv4_lpm dstAddr=10.0.9.0/24 drop
      tasuki entries modify router ipv4_lpm --default drop
    """
    wanted = _rows(session, name, table, words, priority, default, file)
    _report(session, "Modified", wanted, session.client.write(name, modify=wanted))


@app.command()
@remote
def delete(
    session: "Session",
    name: Name,
    table: TableName = None,
    words: Words = None,
    priority: Priority = 0,
    default: Default = False,
    file: RowsFile = None,
) -> None:
    """Delete an entry, or with --default give a table the program's own default action again.

    Example:
      tasuki entries delete router ipv4_lpm dstAddr=10.0.9.0/24
    """
    wanted = _rows(session, name, table, words, priority, default, file)
    _report(session, "Deleted", wanted, session.client.write(name, delete=wanted))


def _rows(
    session: "Session",
    name: str,
    table: str | None,
    words: Iterable[str] | None,
    priority: int,
    default: bool,
    file: Path | None,
) -> list[dict[str, Any]]:
    from tasuki.client import files, rows

    if (table is None) == (file is None):
        raise typer.BadParameter("give either a table and an entry, or --file")
    if file and (default or priority):
        raise typer.BadParameter("--default and --priority do not apply to the rows of a --file")
    if default and priority:
        raise typer.BadParameter("a default action has no priority")
    client = session.client
    tables = {each.name: each for each in client.tables(name)}
    if file:
        found, others = files.read_rows(file, lambda: client.program_json(name))
        for key in others:
            typer.echo(
                f"The file's {key} are left out. Name it as the deployment's `entries` for those.", err=True
            )
        return [rows.with_full_table_name(row, tables) for row in found]
    row = rows.parse_row(tables[rows.resolve(table or "", tables, "table")], words or ())
    return [row | ({"default_action": True} if default else {"priority": priority})]


def _report(session: "Session", verb: str, wanted: list[dict[str, Any]], written: "api.Written") -> None:
    from tasuki.cli.display.words import counted, except_at

    count, where = counted(len(wanted), "entry", "entries"), except_at(written.unreachable_ports)
    session.say(written, f"{verb} {count}: the write is live, as revision {written.revision}{where}.")
