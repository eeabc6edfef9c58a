"""A deployment file, with the files that it points to, as the body of one request."""

from pathlib import Path

from tasuki.errors import InputError
from tasuki.fabric import parse_document
from tasuki.inputs.deployments import inline_deployment, name_of, read_file
from tasuki.p4c import NO_PREPROCESSING, Preprocessing

_P4INFO_ADVICE = "Run `tasuki init` on the program to write one, and name this file there as `p4info`."


def read_deployment(
    path: Path,
    *,
    name: str | None = None,
    preprocessing: Preprocessing = NO_PREPROCESSING,
    with_tests: bool = True,
    parses_large_entries: bool = True,
    accept_loss: bool = False,
) -> tuple[str, bytes]:
    """The name is the one given, or else the file's `name` key, or else the file's own."""
    _check_is_deployment_file(path)
    keys = dict(parse_document(read_file(path), str(path)))
    if "pipelines" in keys or "header_types" in keys:
        raise _not_a_deployment(path, "a compiled program", f"Run `tasuki init {path}` to write one.")
    if "table_entries" in keys:
        raise _not_a_deployment(path, "a file of entries", "Name it there as `entries`.")
    if "pkgInfo" in keys or "pkg_info" in keys:
        raise _not_a_deployment(path, "a P4Info", _P4INFO_ADVICE)
    keys["name"] = name = name or name_of(keys, path)
    if accept_loss:
        keys["accept_loss"] = True
    if not with_tests:
        keys.pop("tests", None)
    return name, inline_deployment(keys, path, preprocessing, parses_large_entries=parses_large_entries)


def _check_is_deployment_file(path: Path) -> None:
    if path.suffix == ".p4":
        raise _not_a_deployment(path, "P4 source", f"Run `tasuki init {path}` to write one.")
    if path.suffix == ".txtpb" or "p4info" in "".join(path.suffixes).lower():
        raise _not_a_deployment(path, "a P4Info", _P4INFO_ADVICE)


def _not_a_deployment(path: Path, what: str, advice: str) -> InputError:
    return InputError(f"{path} is {what}. Give a deployment, which names a program and its ports. {advice}")
