"""After an upgrade, only the splits that the earlier compiler got wrong are made again."""

import pytest

from tasuki import p4
from tasuki.control.persistence.steps_to_6 import _keep_the_sound_splits
from tasuki.split import COMPILER_VERSION


@pytest.mark.parametrize(
    ("stored", "is_outdated"),
    [
        ({}, False),
        ({"sharding": {"tables": {"flows": {}}, "arrays": {"counts": {}}}}, False),
        ({"compiler": 1}, True),
        ({"sharding": {"tables": {}, "arrays": {f"{p4.BUCKETS_PREFIX}limit": {}}}}, True),
        ({"sharding": {"tables": {f"{p4.RATES_PREFIX}limit": {}}}}, True),
        ({"chain": {"warnings": [{"code": "assertions"}]}}, True),
    ],
)
def test_a_split_is_outdated_if_it_has_a_sharded_meter_or_unchecked_assertions(stored, is_outdated):
    build = {"compiler": 2, "chain": {}} | stored
    _keep_the_sound_splits({"releases": {"1": {"build": build}}})
    assert (build["compiler"] < COMPILER_VERSION) == is_outdated
