"""Reads YAML with the plain values of YAML 1.2.

PyYAML follows 1.1, in which the address 52:54:00:12:34:56 is a number in base 60, 010 is 8, and the name `no`
is false. Here such values stay text, so whoever reads them takes them as they were written, or says why not.
"""

import re
from typing import Any

import yaml

_PLAIN_VALUES = {
    "null": r"~|null|Null|NULL|",
    "bool": r"true|True|TRUE|false|False|FALSE",
    "int": r"[-+]?(0|[1-9][0-9_]*|0x[0-9a-fA-F][0-9a-fA-F_]*|0o[0-7][0-7_]*|0b[01][01_]*)",
    "float": r"[-+]?((\.[0-9]+|[0-9][0-9_]*\.[0-9]*)([eE][-+]?[0-9]+)?|[0-9]+[eE][-+][0-9]+|\.inf)",
    "merge": r"<<",
}


class _Loader(yaml.SafeLoader):
    yaml_implicit_resolvers: dict[Any, Any] = {}  # noqa: RUF012


def _integer(_loader: _Loader, node: yaml.ScalarNode) -> int:
    return int(node.value.replace("_", ""), 0)


for _tag, _pattern in _PLAIN_VALUES.items():
    _Loader.add_implicit_resolver(f"tag:yaml.org,2002:{_tag}", re.compile(rf"(?:{_pattern})\Z"), None)
_Loader.add_constructor("tag:yaml.org,2002:int", _integer)


def load_yaml(text: bytes) -> Any:
    return yaml.load(text, _Loader)
