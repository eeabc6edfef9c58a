"""The options that every client command has, declared once."""

import contextlib
import functools
import inspect
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Concatenate

import typer

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session
    from tasuki.client import Client
    from tasuki.p4c import Preprocessing

_PANEL = "Finding the cluster"
_UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}

Name = Annotated[str, typer.Argument(help="The deployment.")]
Timeout = Annotated[float, typer.Option("--timeout", min=0, metavar="SECONDS", help="How long to wait.")]

Rename = Annotated[str | None, typer.Option("--name", help="Instead of the name in the file.")]
Defines = Annotated[
    list[str] | None,
    typer.Option("--define", "-D", metavar="NAME[=VALUE]", help="A macro for a .p4 program, as for p4c."),
]
IncludeDirs = Annotated[
    list[Path] | None,
    typer.Option("--include-dir", "-I", metavar="DIR", help="Where p4c looks for included files."),
]


def duration_s(text: str) -> float | None:
    """Read a duration such as 90m or 8h. Return None for anything else."""
    found = re.fullmatch(r"(\d+(?:\.\d+)?)([smhd])", text)
    return float(found[1]) * _UNITS_S[found[2]] if found else None


def preprocessing(defines: list[str] | None, include_dirs: list[Path] | None) -> "Preprocessing":
    from tasuki.p4c import Preprocessing

    return Preprocessing(tuple(defines or ()), tuple(include_dirs or ()))


class Output(StrEnum):
    TEXT = "text"
    JSON = "json"


OutputOption = Annotated[Output, typer.Option("--output", "-o", help="For people, or for scripts.")]


def _shared(
    *,
    output: OutputOption = Output.TEXT,
    state: Annotated[
        Path | None,
        typer.Option(envvar="TASUKI_STATE", metavar="DIR", help="Its state folder.", rich_help_panel=_PANEL),
    ] = None,
    api: Annotated[
        list[str] | None,
        typer.Option(
            envvar="TASUKI_API", metavar="URL", help="Or each orchestrator.", rich_help_panel=_PANEL
        ),
    ] = None,
    token: Annotated[
        str | None,
        typer.Option(envvar="TASUKI_TOKEN", help="By default the state folder's.", rich_help_panel=_PANEL),
    ] = None,
    authority: Annotated[
        Path | None,
        typer.Option(envvar="TASUKI_AUTHORITY", metavar="PEM", help="Whom to trust.", rich_help_panel=_PANEL),
    ] = None,
    api_user: Annotated[
        str | None,
        typer.Option(
            envvar="TASUKI_API_USER",
            metavar="USER",
            help="Who runs it, if another user of this machine does, without TLS.",
            rich_help_panel=_PANEL,
        ),
    ] = None,
) -> "Session":
    from tasuki.cli.remote.session import Session

    return Session(_client(state, api, token, authority, api_user), as_json=output is Output.JSON)


def _client(
    state: Path | None, urls: list[str] | None, token: str | None, authority: Path | None, user: str | None
) -> "Client":
    from tasuki.client import Client

    if urls and token:
        return Client(urls, token, authority=authority, users=[_user_id(user)] if user else [])
    if state and not urls:
        return Client.from_state(state, token=token)
    raise typer.BadParameter(
        "say which cluster: --state DIR (or $TASUKI_STATE), or else --api URL and --token"
    )


def _user_id(user: str) -> int:
    import pwd

    try:
        return int(user) if user.isdecimal() else pwd.getpwnam(user).pw_uid
    except KeyError:
        raise typer.BadParameter(f"this machine has no user named {user}") from None


@dataclass(frozen=True, slots=True)
class SharedOptions:
    """What was given for the options that every client command has."""

    given: dict[str, Any]

    @property
    def as_json(self) -> bool:
        return self.given["output"] is Output.JSON

    @contextlib.contextmanager
    def session(self) -> Iterator["Session"]:
        session = _shared(**self.given)
        with session.client:
            yield session


def with_shared_options(command: Callable[Concatenate[SharedOptions, ...], None]) -> Callable[..., None]:
    """Shows typer the shared options in place of a command's first parameter, and makes that from them."""
    shared = inspect.signature(_shared).parameters
    parameters = [*list(inspect.signature(command).parameters.values())[1:], *shared.values()]

    @functools.wraps(command)
    def run(**given: Any) -> None:
        command(SharedOptions({name: given.pop(name) for name in shared}), **given)

    run.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run


def remote(command: Callable[Concatenate["Session", ...], None]) -> Callable[..., None]:
    """Gives the shared options to a command that always needs a cluster, and calls it with a session."""

    @functools.wraps(command)
    def run(options: SharedOptions, /, **given: Any) -> None:
        with options.session() as session:
            command(session, **given)

    return with_shared_options(run)
