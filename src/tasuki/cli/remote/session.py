"""A command's client and its terminal. Answers go to standard output, and progress to standard error."""

import contextlib
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

import pydantic_core
from rich.console import Console, RenderableType

from tasuki import api
from tasuki.cli import display
from tasuki.client import Client
from tasuki.values.printable import printable, printable_json

Answer = TypeVar("Answer")

_UNWRAPPED_COLUMNS = 400


@dataclass(frozen=True, slots=True)
class Terminal:
    as_json: bool = field(kw_only=True)

    def show(self, answer: Answer, worded: Callable[[Answer], Iterable[RenderableType]]) -> None:
        if self.as_json:
            print(printable_json(pydantic_core.to_json(answer, indent=2, by_alias=True).decode()))
            return
        # Names and messages come from tenants' programs, and are not markup.
        width = None if sys.stdout.isatty() else _UNWRAPPED_COLUMNS
        console = Console(markup=False, highlight=False, emoji=False, width=width)
        for part in worded(answer):
            console.print(display.plain(part) if isinstance(part, str) else part)

    def say(self, answer: object, words: str) -> None:
        self.show(answer, lambda _: [words])

    @contextlib.contextmanager
    def progress(self, first: str) -> Iterator[Callable[[str], None]]:
        """A spinner on a terminal. Elsewhere, a line for each change after the first."""
        console = Console(stderr=True, markup=False, highlight=False, emoji=False)
        if console.is_terminal:
            with console.status(display.plain(first)) as spinner:
                yield lambda words: spinner.update(display.plain(words))
            return
        latest = first

        def report(words: str) -> None:
            nonlocal latest
            if words != latest:
                print(printable(latest := words), file=sys.stderr)

        yield report

    @contextlib.contextmanager
    def progress_bar(self, words: str) -> Iterator[Callable[[int, int], None]]:
        """On a terminal, a bar from the first report of how much is done, and of how much, until all is."""
        from rich.progress import Progress

        console = Console(stderr=True)
        bar = Progress(console=console, transient=True, redirect_stdout=False)
        task = bar.add_task(words)

        def report(done: int, total: int) -> None:
            bar.update(task, completed=done, total=total)
            if console.is_terminal and done < total:
                bar.start()
            elif bar.live.is_started:
                bar.stop()

        try:
            yield report
        finally:
            report(0, 0)


@dataclass(frozen=True, slots=True)
class Session(Terminal):
    client: Client

    def wait_until_live(self, name: str, version: int, timeout_s: float) -> api.Deployment:
        with self.progress(f"{name}: rolling out version {version}") as report:
            return self.client.wait_until_live(
                name,
                version,
                timeout_s=timeout_s,
                on_progress=lambda now: report(f"{now.name}: waiting for {now.waiting_for}"),
                where_reachable=True,
            )
