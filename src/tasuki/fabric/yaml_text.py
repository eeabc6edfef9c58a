"""Reads YAML with the plain values of YAML 1.2.

PyYAML follows 1.1, in which the address 52:54:00:12:34:56 is a number in base 60, 010 is 8, and the name `no`
is false. Here such values stay text, so the caller gets them as they were written, and can accept or reject
them. As in `json_text`, a repeated key is an error, and a whole number is an integer however it is written.
"""

import re
from typing import Any

import yaml

from tasuki.errors import InputError
from tasuki.values.json_text import whole_if_possible

_TAG = "tag:yaml.org,2002:"
_PLAIN_VALUES = {
    "null": r"~|null|Null|NULL|",
    "bool": r"true|True|TRUE|false|False|FALSE",
    "int": r"[-+]?(0|[1-9][0-9_]*|0x[0-9a-fA-F][0-9a-fA-F_]*|0o[0-7][0-7_]*|0b[01][01_]*)",
    "float": r"[-+]?((\.[0-9]+|[0-9][0-9_]*\.[0-9]*)([eE][-+]?[0-9]+)?|[0-9]+[eE][-+]?[0-9]+|\.inf)",
    "merge": r"<<",
}


class _YamlLoader(yaml.SafeLoader):
    yaml_implicit_resolvers: dict[Any, Any] = {}  # noqa: RUF012
    what = ""

    def compose_mapping_node(self, anchor: Any) -> yaml.MappingNode:
        """Reject repeated keys. This runs before `<<` merges in other keys, which a mapping may override."""
        node = super().compose_mapping_node(anchor)
        lines: dict[str, int] = {}
        for key, _ in node.value:
            if isinstance(key, yaml.ScalarNode) and key.tag != f"{_TAG}merge":
                if key.value in lines:
                    raise InputError(
                        f"{self.what} gives the key {key.value[:100]!r} twice, "
                        f"on lines {lines[key.value]} and {key.start_mark.line + 1}."
                    )
                lines[key.value] = key.start_mark.line + 1
        return node

    def construct_document(self, node: yaml.Node) -> Any:
        """A document's own `name` is text, even if it is written 1.10 or 1e3."""
        for key, value in node.value if isinstance(node, yaml.MappingNode) else ():
            if key.value == "name" and isinstance(value, yaml.ScalarNode) and value.tag != f"{_TAG}null":
                value.tag = f"{_TAG}str"
        return super().construct_document(node)


def _integer(_loader: _YamlLoader, node: yaml.ScalarNode) -> int:
    return int(node.value.replace("_", ""), 0)


def _number(loader: _YamlLoader, node: yaml.ScalarNode) -> int | float:
    return whole_if_possible(loader.construct_yaml_float(node))


for _tag, _pattern in _PLAIN_VALUES.items():
    _YamlLoader.add_implicit_resolver(_TAG + _tag, re.compile(rf"(?:{_pattern})\Z"), None)
_YamlLoader.add_constructor(f"{_TAG}int", _integer)
_YamlLoader.add_constructor(f"{_TAG}float", _number)


def _note_on_no_break_spaces(text: bytes) -> str:
    """Text that was copied from a web page often has them. PyYAML then blames a later line."""
    before, found, _ = text.partition("\N{NO-BREAK SPACE}".encode())
    number = before.count(b"\n") + 1
    return f" Line {number} has a no-break space. YAML needs an ordinary one." if found else ""


def parse_yaml(text: bytes, what: str) -> Any:
    """`what` names the text in errors."""
    try:
        loader = _YamlLoader(text)
        loader.what = what
        return loader.get_single_data()
    except yaml.MarkedYAMLError as error:
        fault = ", ".join(filter(None, (error.context, error.problem)))
        mark = error.context_mark if "simple key" in fault else error.problem_mark  # Found a line too late.
        number = mark.line if mark else 0
        line = b"".join(text.splitlines()[number : number + 1]).decode(errors="replace")[:80]
        raise InputError(
            f"{what} is neither JSON nor YAML: {fault}, in line {number + 1}: {line!r}."
            + _note_on_no_break_spaces(text)
        ) from error
    except (yaml.YAMLError, ValueError, RecursionError) as error:
        raise InputError(f"{what} is neither JSON nor YAML: {error}.") from error
