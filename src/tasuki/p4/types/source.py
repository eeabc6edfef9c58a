"""Notes in p4c's JSON the types that the source declares for keys, parameters, value sets and arrays.

They are read from the program as p4c prints it after its front end: with constants folded, controls inlined,
whole names in `@name`, and one declaration on a line. What cannot be read there is left to `inference.py`.
"""

import re
from collections.abc import Iterable, Iterator

import msgspec

from tasuki.p4.types.description import (
    ERROR,
    INDEX_PREFIX,
    SIGNED,
    UNSIGNED,
    Enum,
    index_holder,
    key_holder,
    parameter_holder,
    register_holder,
    value_set_holder,
)
from tasuki.p4.types.inference import Declarations, describe
from tasuki.p4.types.shape import DeclaredTypes

LAST_TYPED_PASS = "FrontEndLast"
"""p4c's later passes replace enums by numbers."""

_NAME = re.compile(r'@name\("\.?([^"]+)"\)')
_TOKEN = re.compile(r'"(?:[^"\\]|\\.)*"|@\w+[(\[]?|\w+|.')
_VARIABLE = re.compile(r"(?:(?:in|out|inout) )?([\w.]+(?:<.*>)?)(?:\[\d+\])* +(\w+)")
_ALIAS = re.compile(r"(?:typedef|type) (\S+) (\w+);")
_ENUM = re.compile(r"enum (?:(\S+) )?(\w+) \{")
_ENUM_OR_ERROR = re.compile(r"^(?:error \{|enum )", re.MULTILINE)
_MEMBER = re.compile(r"(\w+) = (-?)\d+[ws](\w+),?")
_RECORD = re.compile(r"(?:struct|header|header_union) (\w+) \{")
_BLOCK = re.compile(r"(control|parser|action) (\w+)\((.*)\) \{")
_TABLE = re.compile(r"table (\w+) \{")
_KEY = re.compile(r"(.+?) *: \w+ *;")
_PATH = re.compile(r"\w+(\.\w+|\[\d+\])*")
_CAST = re.compile(r"\(([\w<>]+)\)[\w.\[\]]+")
_INSTANCE = re.compile(r"(register|counter|meter|value_set)(?:<(.+?)>)?\(.*\) (\w+);")
_USE_OF_AN_ARRAY = re.compile(r"(\w+)\.(read|write|count|execute_meter)(?:<.*>)?\((.*)\);")
_CASTS = re.compile(r"^(\([\w<>]+\))+")


def with_declared_types(program: bytes, printed: str) -> bytes:
    """A program whose holders have only unsigned numbers, and seem to have no enum, is left as it is."""
    declared, document = (
        _SourceReader().read(printed),
        msgspec.json.decode(program, type=dict[str, msgspec.Raw]),
    )
    has_enums = bool(msgspec.json.decode(document.get("enums", b"[]")) or _ENUM_OR_ERROR.search(printed))
    if not has_enums and set(declared.holders.values()) <= {UNSIGNED} and not _seems_to_have_members(program):
        return program
    return msgspec.json.encode({**document, "declared_types": declared})


def _seems_to_have_members(program: bytes) -> bool:
    return any(
        each.unnamed or each.named_constants for each in describe(program, Declarations()).values.values()
    )


class _SourceReader:
    def __init__(self) -> None:
        self._aliases: dict[str, str] = {}
        self._enums: dict[str, Enum] = {}
        self._plain_enums = {ERROR}
        self._records: dict[str, dict[str, str]] = {}
        self._variables: dict[str, str] = {}
        self._arrays: dict[str, str] = {}
        self._table = ""

    def read(self, printed: str) -> DeclaredTypes:
        lines, holders = iter(printed.splitlines()), {}
        for line in lines:
            for holder, written in self._holders_in(line.strip(), lines):
                kind = self._kind(written)
                if kind and not (holder.startswith(INDEX_PREFIX) and kind in (SIGNED, UNSIGNED)):
                    holders[holder] = kind
        used = set(holders.values())
        return DeclaredTypes({name: each for name, each in self._enums.items() if name in used}, holders)

    def _holders_in(self, line: str, lines: Iterator[str]) -> Iterator[tuple[str, str]]:
        """Yield each holder that a line declares, with its type as written. This may take further `lines`."""
        bare = _without_annotations(line)
        if found := _ALIAS.fullmatch(bare):
            self._aliases[found[2]] = self._resolved(found[1])
        elif found := _ENUM.fullmatch(bare):
            self._read_enum(found[2], found[1], _body(lines))
        elif found := _RECORD.fullmatch(bare):
            self._records[found[1]] = _variables(_without_annotations(each)[:-1] for each in _body(lines))
        elif (found := _BLOCK.fullmatch(bare)) and found[1] == "action":
            self._variables |= (parameters := _variables(_split(found[3])))
            yield from _parameters(line, found[2], parameters)
        elif found:
            self._variables = _variables(_split(found[3]))
        elif found := _TABLE.fullmatch(bare):
            self._table = _name_in(line, found[1])
        elif bare == "key = {":
            for each in _body(lines):
                if key := _KEY.fullmatch(_without_annotations(each)):
                    yield key_holder(self._table, _name_in(each, key[1])), self._type_of(key[1])
        elif found := _INSTANCE.fullmatch(bare):
            self._arrays[found[3]] = name = _name_in(line, found[3])
            yield from self._holders_of_instance(found[1], name, found[2] or "")
        elif (found := _USE_OF_AN_ARRAY.fullmatch(bare)) and found[1] in self._arrays:
            index = _split(found[3])[-(found[2] == "read")]
            yield index_holder(self._arrays[found[1]]), self._type_of(_CASTS.sub("", index))
        elif bare.endswith(";") and not bare.startswith("return "):
            self._variables |= _variables([bare[:-1]])

    def _holders_of_instance(self, kind: str, name: str, types: str) -> Iterator[tuple[str, str]]:
        if kind == "register":
            yield register_holder(name), _split(types)[0]
        for position, each in enumerate(self._fields_of(types) if kind == "value_set" else ()):
            yield value_set_holder(name, position), each

    def _read_enum(self, name: str, underlying: str | None, lines: list[str]) -> None:
        width = re.fullmatch(r"(?:bit|int)<(\d+)>", self._resolved(underlying or ""))
        members = [_MEMBER.fullmatch(each) for each in lines]
        if underlying is None:
            self._plain_enums.add(name)
        elif width and all(members):
            bits = int(width[1])
            numbers = {each[1]: int(each[2] + each[3], 0) % (1 << bits) for each in members if each}
            self._enums[name] = Enum({each: f"{n:x}" for each, n in numbers.items()}, bits, has_values=True)

    def _fields_of(self, written: str) -> list[str]:
        written = self._resolved(written)
        if written.startswith("tuple<"):
            return _split(written.removeprefix("tuple<")[:-1])
        return list(self._records[written].values()) if written in self._records else [written]

    def _type_of(self, expression: str) -> str:
        if cast := _CAST.fullmatch(expression):
            return cast[1]
        if branches := _branches(expression):
            return next(filter(None, map(self._type_of, branches)), "")
        if not _PATH.fullmatch(expression):
            return UNSIGNED if re.fullmatch(r".*(\[\d+:\d+\]|\.isValid\(\))", expression) else ""
        first, *names = re.sub(r"\[\d+\]", "", expression).split(".")
        if first in self._enums or first in self._plain_enums:
            return first
        written = self._variables.get(first, "")
        for name in names:
            written = self._records.get(self._resolved(written), {}).get(name, "")
        return written

    def _resolved(self, written: str) -> str:
        return self._aliases.get(written, written)

    def _kind(self, written: str) -> str | None:
        written = self._resolved(written)
        if written in self._enums or written in self._plain_enums:
            return written
        return {"int": SIGNED, "bit": UNSIGNED, "bool": UNSIGNED}.get(written.partition("<")[0])


def _parameters(line: str, action: str, by_variable: dict[str, str]) -> Iterator[tuple[str, str]]:
    head, _, rest = line.partition(f"action {action}(")
    for (variable, written), text in zip(by_variable.items(), _split(rest.removesuffix(") {")), strict=False):
        yield parameter_holder(_name_in(head, action), _name_in(text, variable)), written


def _branches(expression: str) -> list[str]:
    """Return the two values of `(c ? a : b)`, which p4c always prints in brackets. Others have none."""
    if not (expression.startswith("(") and expression.endswith(")")):
        return []
    parts, depth = [""], 0
    for token in _TOKEN.findall(expression[1:-1]):
        depth += (token in ("(", "[")) - (token in (")", "]"))
        if depth < 0:
            return []
        if token in ("?", ":") and not depth:
            parts.append("")
        else:
            parts[-1] += token
    return [each.strip() for each in parts[1:]]


def _body(lines: Iterator[str]) -> list[str]:
    """Take the lines up to the end of a block that has no block in it."""
    return list(iter(lambda: next(lines, "}").strip(), "}"))


def _variables(declarations: Iterable[str]) -> dict[str, str]:
    found = (_VARIABLE.fullmatch(each.strip()) for each in declarations)
    return {each[2]: each[1] for each in found if each}


def _name_in(text: str, otherwise: str) -> str:
    return found[1] if (found := _NAME.search(text)) else otherwise


def _without_annotations(line: str) -> str:
    kept, depth = [], 0
    for token in _TOKEN.findall(line) if "@" in line else [line]:
        if not depth and token.startswith("@"):
            depth = int(token[-1] in "([")
        elif depth:
            depth += (token[-1] in "([") - (token in (")", "]"))
        else:
            kept.append(token)
    return " ".join("".join(kept).split())


def _split(text: str) -> list[str]:
    """Divide a list at its own commas, and not at those within brackets or strings."""
    parts, depth = [""], 0
    for token in _TOKEN.findall(text):
        depth += (token[-1] in "([<") - (token in (")", "]", ">"))
        if token == "," and not depth:
            parts.append("")
        else:
            parts[-1] += token
    return [each.strip() for each in parts]
