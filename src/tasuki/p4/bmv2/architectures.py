"""Identifies the language and architecture of a program that is not P4-16 for v1model."""

import contextlib
import re
from collections.abc import Iterator

import msgspec

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.faults import Document, decode

_ARCHITECTURES_BY_PARSER = {"ingress_parser": "PSA", "main_parser": "PNA"}
_ARCHITECTURES_BY_INCLUDE = {
    "psa": "PSA",
    "pna": "PNA",
    "tna": "Tofino's TNA",
    "t2na": "Tofino's T2NA",
    "ebpf_model": "eBPF",
    "ubpf_model": "uBPF",
    "xdp_model": "XDP",
    "xsa": "Xilinx's XSA",
}
_INCLUDE = re.compile(rf"(?<![\w.-])({'|'.join(_ARCHITECTURES_BY_INCLUDE)})\.p4[>\":(]")
"""Also finds the file in a compiler's complaint."""
_COMMENT = re.compile(r"//.*|/\*(?s:.*?)\*/")
_P4_14 = re.compile(r"\b(header_type|parser|control)\s+\w+\s*\{")
"""In P4-16 a parser or a control has parameters, and there is no `header_type`."""
_OTHER_DOCUMENTS_BY_KEY = {
    "pkgInfo": "a P4Info, which belongs in `p4info`",
    "pkg_info": "a P4Info, which belongs in `p4info`",
    "table_entries": "a file of entries, which belongs in `entries`",
    "phv_allocation": "the output of Tofino's compiler",
    "learn_filters": "a BF Runtime description, for Tofino or DPDK",
}


class _Parser(msgspec.Struct):
    name: str = ""


class _Outline(msgspec.Struct):
    parsers: list[_Parser] = []


def refuse_other_source(source: str, complaint: str, file: str) -> None:
    """Raise if P4 source that was not compiled is P4-14, or is for another architecture."""
    code = _COMMENT.sub("", source)
    if "v1model.p4" not in code and (included := _INCLUDE.search(f"{code}\n{complaint}")):
        raise UnsupportedError(f"{_port_it(file, _ARCHITECTURES_BY_INCLUDE[included[1]])}.")
    if "core.p4" not in code and "v1model.p4" not in code and _P4_14.search(code):
        raise UnsupportedError(
            f"{file} is P4-14, and Tasuki compiles only P4-16. Run `p4c-bm2-ss --std p4-14 {file} -o "
            "program.json` with a p4c that is built with P4-14, and name that JSON as the program."
        )


def _port_it(what: str, architecture: str) -> str:
    return (
        f"{what} is for the {architecture} architecture, and Tasuki runs only v1model. Port it: include "
        "<v1model.p4>, make its `main` a V1Switch, and compile it with p4c-bm2-ss"
    )


@contextlib.contextmanager
def naming_the_architecture(document: Document) -> Iterator[None]:
    """Replace the error of a document for another target, whose first wrong key would mislead."""
    try:
        yield
    except InputError as error:
        raise _cause(document) or error from None


def _cause(document: Document) -> InputError | None:
    with contextlib.suppress(InputError):
        keys = decode(document, dict[str, msgspec.Raw])
        for key, what in _OTHER_DOCUMENTS_BY_KEY.items():
            if key in keys and "pipelines" not in keys:
                return InputError(f"it is {what}. Give the JSON that p4c-bm2-ss wrote for v1model.")
        for parser in decode(document, _Outline).parsers:
            if architecture := _ARCHITECTURES_BY_PARSER.get(parser.name):
                return UnsupportedError(_port_it("it", architecture))
    return None
