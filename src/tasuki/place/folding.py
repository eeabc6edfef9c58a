"""A short form of route entries, in which they are stored and sent between the leader and its workers.

A last segment may have an entry for each ingress port, and each has a group for every port. Those entries
differ in a few groups at most, and each is a source of the same entries. Written out, they would grow with
the square of the ports. Folded, they grow with the ports, and unfolded entries share what is equal.
"""

from collections.abc import Mapping, Sequence
from functools import cache
from itertools import chain, compress, groupby
from operator import ne

import msgspec
from msgspec.structs import replace

from tasuki.forwarding import NextHop, RouteEntry

Entries = Mapping[str, tuple[RouteEntry, ...]]
_Groups = Mapping[int, tuple[NextHop, ...]]
_Runs = tuple[tuple[str, int], ...]

_FEW = 8
"""So many groups or sources are left as they are."""
_MOST_BASES = 8
"""An entry is compared with this many earlier ones at most."""


class Folds(msgspec.Struct, frozen=True, array_like=True):
    """What has been left out of one node's entries, by their index.

    An entry with one of the `bases` has only the groups in which it differs from that earlier entry. One in
    `sources` has none, since they are given here, each with how often it is repeated.
    """

    bases: dict[int, int]
    sources: dict[int, _Runs]


def fold(entries: Entries) -> tuple[Entries, dict[str, Folds]]:
    """Return the shortened entries, and the folds of each node that has any."""
    shortened, folds = dict(entries), {}
    for node, of_node in entries.items():
        if any(len(each.groups) > _FEW or len(each.sources) > _FEW for each in of_node):
            shortened[node], folds[node] = _fold(of_node)
    return shortened, folds


def unfold(entries: Entries, folds: Mapping[str, Folds]) -> Entries:
    return {**entries, **{node: _unfold(entries[node], each) for node, each in folds.items()}}


def _fold(entries: Sequence[RouteEntry]) -> tuple[tuple[RouteEntry, ...], Folds]:
    shortened, folds, whole = list(entries), Folds({}, {}), list[int]()
    runs_of = cache(_runs)
    for index, entry in enumerate(entries):
        if len(entry.sources) > _FEW and 2 * len(runs := runs_of(entry.sources)) < len(entry.sources):
            shortened[index], folds.sources[index] = replace(entry, sources=()), runs
        if len(entry.groups) <= _FEW:
            continue
        for base in whole[:_MOST_BASES]:
            if (own := _few_differences(entries[base].groups, entry.groups)) is not None:
                shortened[index], folds.bases[index] = replace(shortened[index], groups=own), base
                whole.remove(base)
                break
        whole.insert(0, folds.bases.get(index, index))
    return tuple(shortened), folds


def _runs(sources: Sequence[str]) -> _Runs:
    return tuple((node, len(list(run))) for node, run in groupby(sources))


def _few_differences(base: _Groups, groups: _Groups) -> _Groups | None:
    """Return the groups that differ from the base's. None if most do, or if their numbers differ."""
    if groups is base:
        return {}
    if list(groups) != list(base):
        return None
    differing = list(compress(groups, map(ne, groups.values(), base.values())))
    return {number: groups[number] for number in differing} if 2 * len(differing) < len(groups) else None


def _unfold(shortened: Sequence[RouteEntry], folds: Folds) -> tuple[RouteEntry, ...]:
    entries = list(shortened)
    for index, base in folds.bases.items():
        shared, own = entries[base].groups, entries[index].groups
        entries[index] = replace(entries[index], groups={**shared, **own} if own else shared)
    repeated = cache(lambda runs: tuple(chain.from_iterable([node] * count for node, count in runs)))
    for index, runs in folds.sources.items():
        entries[index] = replace(entries[index], sources=repeated(runs))
    return tuple(entries)
