"""`explain`, `graph`, `trace`, `counters`, `registers` and `drops`."""

import contextlib
import math
from collections.abc import Iterable, Iterator
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import Defines, IncludeDirs, Name, Rename, preprocessing, remote
from tasuki.errors import NotFoundError
from tasuki.values.printable import printable, printable_json

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session
    from tasuki.p4c import Preprocessing

PANEL = "Look inside a deployment"

_SAMPLES_A_SECOND = 3

app = typer.Typer()

_FILE_SUFFIXES = (".json", ".yaml", ".yml")

NameOrFile = Annotated[
    str, typer.Argument(metavar="NAME|FILE", help="A deployment, or a file that has not been submitted.")
]
ArrayName = Annotated[
    str | None, typer.Argument(help="Only this one, by its name in the source or its last part.")
]


class GraphFormat(StrEnum):
    SVG = "svg"
    DOT = "dot"
    JSON = "json"


@app.command(rich_help_panel=PANEL)
@remote
def explain(
    session: "Session",
    subject: NameOrFile,
    version: Annotated[int | None, typer.Option(min=1, metavar="N", help="By default the latest.")] = None,
    name: Rename = None,
    defines: Defines = None,
    include_dirs: IncludeDirs = None,
) -> None:
    """Show which values cross each cut, who writes and reads them, and what would save most bytes.

    Examples:
      tasuki explain firewall
      tasuki explain firewall.yaml
    """
    from tasuki.cli import display

    name, body = _read_subject(subject, name, version, preprocessing(defines, include_dirs))
    if body is None:
        found = session.client.explain(name, version=version)
    else:
        with _showing_a_refusal(session, name), session.progress("Splitting and placing"):
            found = session.client.explain_document(name, body)
    session.show(found, lambda _: display.explanation(found, is_submitted=body is None))


def _read_subject(
    subject: str, name: str | None, version: int | None, given: "Preprocessing"
) -> tuple[str, bytes | None]:
    """Return a deployment's name, with its document if `subject` is a file. A name may end in .json too."""
    from tasuki.client.files import read_deployment

    path = Path(subject)
    if "/" in subject or (path.suffix.lower() in _FILE_SUFFIXES and path.is_file()):
        if version is not None:
            raise typer.BadParameter("--version is for a deployment's name, and not for a file")
        return read_deployment(path, name=name, preprocessing=given, with_tests=False)
    if name or given.defines or given.include_dirs:
        raise typer.BadParameter(f"--name, -D and -I are for a file, and there is no file {subject}")
    return subject, None


@contextlib.contextmanager
def _showing_a_refusal(session: "Session", name: str) -> Iterator[None]:
    from tasuki import api
    from tasuki.cli import display

    try:
        yield
    except api.RefusedError as refusal:
        reasons = refusal.reasons
        session.show({"name": name, "reasons": reasons}, lambda _: display.refusal(name, reasons))
        raise typer.Exit(ExitCode.REFUSED) from None


@app.command(rich_help_panel=PANEL)
@remote
def graph(
    session: "Session",
    name: Name,
    file: Annotated[Path | None, typer.Option("--write", "-w", help="Instead of standard output.")] = None,
    form: Annotated[
        GraphFormat | None, typer.Option("--format", help="By default the file's suffix, or else dot.")
    ] = None,
) -> None:
    """Draw the tables' dependency graph, with bytes on its edges and the segments marked.

    SVG needs no Graphviz.

    Examples:
      tasuki graph firewall -w firewall.svg
      tasuki graph firewall | dot -Tpdf > firewall.pdf
    """
    from tasuki.client import graphs

    by_suffix = {f".{each}": each for each in GraphFormat}.get(file.suffix) if file else None
    form = form or by_suffix or (GraphFormat.JSON if session.as_json else GraphFormat.DOT)
    with session.progress(f"{name}: reading the program"):
        found = session.client.graph(name)
    text = {"svg": graphs.as_svg, "dot": graphs.as_dot, "json": graphs.as_json}[form](found)
    text = printable_json(text) if form is GraphFormat.JSON else printable(text)
    if file is None:
        print(text)
        return
    file.write_text(text + "\n")
    declared = sum(table.is_declared for table in found.tables)
    words = f"Wrote {file}: {declared} tables in {len(found.carried_bytes)} segments."
    session.say({"file": file, "format": form}, words)


@app.command(rich_help_panel=PANEL)
@remote
def trace(
    session: "Session",
    subject: NameOrFile,
    port: Annotated[int, typer.Option(min=0, max=510, help="Where the packet enters.")],
    source: Annotated[str | None, typer.Option("--src", metavar="IP:PORT", help="Its source.")] = None,
    destination: Annotated[
        str | None,
        typer.Option("--dst", metavar="IP:PORT", help="Its destination. An IPv6 address goes in brackets."),
    ] = None,
    tcp: Annotated[bool, typer.Option("--tcp", help="A TCP SYN, instead of UDP.")] = False,
    frame: Annotated[str | None, typer.Option(metavar="HEX", help="Or a whole Ethernet frame.")] = None,
    send: Annotated[bool, typer.Option("--send", help="Then send it, as a real packet.")] = False,
    version: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="One that waits, instead of the one that serves.")
    ] = None,
    as_test: Annotated[
        bool, typer.Option("--as-test", help="Print a test that expects this outcome, to add to `tests`.")
    ] = False,
    name: Rename = None,
    defines: Defines = None,
    include_dirs: IncludeDirs = None,
) -> None:
    """Follow one packet through the source program line by line, and over the switches.

    Nothing is sent unless you say so.

    Examples:
      tasuki trace firewall --port 1 --src 10.0.1.1:4000 --dst 10.0.2.2:443 --tcp
      tasuki trace firewall --port 1 --frame ffffffffffff02000000000108060001
      tasuki trace firewall.yaml --port 1 --dst 10.0.2.2:53 --as-test >> tests.yaml
    """
    from tasuki import api
    from tasuki.cli import display
    from tasuki.net import frames

    if (frame is None) == (destination is None):
        raise typer.BadParameter("give either --dst or --frame")
    packet = frames.build(source, destination, tcp=tcp) if destination else frames.from_hex(frame or "")
    request = api.TraceRequest(port=port, frame=packet.hex())
    name, body = _read_subject(subject, name, version, preprocessing(defines, include_dirs))
    if send and (body or version):
        raise typer.BadParameter("--send is for the version that serves")
    with _showing_a_refusal(session, name), session.progress(f"{name}: tracing"):
        if body is None:
            found = session.client.trace(name, request, version=version)
        else:
            found = session.client.trace_document(name, body, request)
    if send:
        session.client.send_packet(name, request)
    if as_test:
        from tasuki.client.testing import as_yaml, expecting

        ends = {"src": source or frames.usual_source(destination or ""), "dst": destination, "tcp": tcp}
        sent = ends if destination else {"in": packet.hex()}
        test = {"port": port, **sent, **expecting(found)}
        if session.as_json:
            session.say(test, "")
        else:
            print(as_yaml(test), end="")
        return
    session.show(found, lambda shown: [*display.trace(shown), *["It has been sent."] * send])


@app.command(rich_help_panel=PANEL)
@remote
def counters(session: "Session", name: Name, array: ArrayName = None) -> None:
    """Read the program's counters, summed over all copies and versions. A direct one is listed by row.

    Example:
      tasuki counters firewall blocked
    """
    from tasuki.cli import display

    found = session.client.counters(name, with_rows=True)
    chosen = {each: found.arrays[each] for each in _chosen(found.arrays, array, "counter that has counted")}
    session.show(found.model_copy(update={"arrays": chosen}), display.counters)


@app.command(rich_help_panel=PANEL)
@remote
def registers(session: "Session", name: Name, array: ArrayName = None) -> None:
    """Read the program's registers from the switches that own them. Name one to see all its cells.

    Example:
      tasuki registers firewall connections
    """
    from tasuki.cli import display

    found = {register.name: register for register in session.client.registers(name)}
    chosen = [found[each] for each in _chosen(found, array, "register")]
    session.show(chosen, lambda _: display.registers(chosen, in_full=array is not None))


@app.command(rich_help_panel=PANEL)
@remote
def drops(
    session: "Session",
    name: Annotated[str | None, typer.Argument(help="Only this deployment.")] = None,
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Show samples of its drops as they happen.")
    ] = False,
    count: Annotated[
        int | None, typer.Option(min=1, help="With --follow, stop after so many samples.")
    ] = None,
) -> None:
    """List dropped packets by deployment and reason, or follow one deployment's.

    Examples:
      tasuki drops
      tasuki drops --follow firewall
    """
    from tasuki.cli import display

    if follow:
        if name is None:
            raise typer.BadParameter("--follow needs a deployment's name")
        _follow_drops(session, name, count or math.inf)
        return
    only = session.client.deployment(name).name if name else None
    session.show([row for row in session.client.drops() if only in (None, row.deployment)], display.drops)


def _follow_drops(session: "Session", name: str, most_samples: float) -> None:
    """Show samples of what the program drops, and how every reason's count grows."""
    from collections import Counter

    from tasuki import api
    from tasuki.cli import display

    counted = Counter(session.client.deployment(name).drops)
    typer.echo(f"Following the drops of {name}. Ctrl-C ends it.", err=True)
    shown = 0
    while shown < most_samples:
        wanted = api.DropSampleRequest(most_packets=int(min(_SAMPLES_A_SECOND, most_samples - shown)))
        for sample in session.client.sample_drops(name, wanted).drops:
            session.show(sample, display.drop_sample)
            shown += 1
        earlier, counted = counted, Counter(session.client.deployment(name).drops)
        if more := counted - earlier:
            session.say(
                {"more_drops": more}, "Counted: " + ", ".join(f"{n:,} {why}" for why, n in more.items())
            )


def _chosen(names: Iterable[str], wanted: str | None, kind: str) -> list[str]:
    chosen = [name for name in names if wanted in (None, name) or name.endswith(f".{wanted}")]
    if wanted and not chosen:
        raise NotFoundError(f"No {kind} is named {wanted}. There are: {', '.join(names) or 'none'}.")
    return chosen
