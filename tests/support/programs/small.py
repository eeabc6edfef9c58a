"""The parts of the smallest programs that show one thing about a cut."""

from dataclasses import replace

from tasuki import p4
from tasuki.p4 import Assign, Case, Extract, Field, Masked, Param, ParserState, op
from tests.support.programs import samples

X, Y, FLAG = Field("m", "x"), Field("m", "y"), Field("m", "flag")
KIND, ADDRESS, MARK = Field("outer", "kind"), Field("outer", "address"), Field("inner", "mark")


def table(name, key, *bodies, then=None):
    parameters = (p4.Parameter("a", 32), p4.Parameter("b", 32))
    actions = tuple(p4.Action(f"do{i}", parameters, body) for i, body in enumerate(bodies))
    return p4.Table(name, (p4.Key(str(key), key, "exact"),), actions, p4.Call("do0", (5, 6)), then)


def reader(name, key, then=None):
    return table(name, key, (Assign(p4.EGRESS_SPEC, op("&", Param(0), 3)),), then=then)


def program(*nodes):
    base = samples.program(nodes)
    headers = [
        base.headers[p4.STANDARD_METADATA],
        samples.header("m", metadata=True, x=32, y=32, flag=1),
        samples.header("outer", kind=32, address=32),
        samples.header("inner", mark=32),
        samples.header("added", value=32),
    ]
    start = ParserState("start", (Extract("outer"),), (KIND,), (Case((Masked(7, 2**32 - 1),), "inner"),))
    parser = p4.Parser("start", {"start": start, "inner": ParserState("inner", (Extract("inner"),))})
    named = {header.name: header for header in headers}
    shown = ("outer", "inner", "added")
    return replace(base, headers=named, parser=parser, deparser=shown, stacks={}, arrays={}, checksums=())
