from dataclasses import replace

import pytest

from tasuki.emulator.device.tables import DeviceTables, check_pipeline, compile_pipeline
from tasuki.emulator.loader import Loader, own_loader
from tasuki.errors import InputError
from tasuki.forwarding import Pipeline
from tasuki.wire.p4runtime.externs import DeviceConfig
from tests.control.domain.rig import BLOBS, FABRIC, segment

MODEL = FABRIC.switches["s0"].model


def reprogrammed(held: DeviceTables, number: int, loader: Loader, model=MODEL) -> DeviceTables:
    config = DeviceConfig("boot", number, Pipeline(number, (segment(),)), BLOBS)
    return compile_pipeline(check_pipeline(config, model, held, loader), loader)


def test_a_segment_that_stays_through_a_reprogramming_keeps_only_its_code():
    with own_loader() as loader:
        first = reprogrammed(DeviceTables(), 1, loader)
    # The loader has gone, so nothing is parsed or compiled again.
    before, after = first.segments["marker"], reprogrammed(first, 2, loader).segments["marker"]
    assert after.engine is not before.engine
    assert after.engine.image is before.engine.image
    assert after.engine.machine_code is before.engine.machine_code


def test_a_switch_checks_its_own_limits_against_a_segment_that_was_loaded_for_another():
    with own_loader() as loader:
        reprogrammed(DeviceTables(), 1, loader)
        with pytest.raises(InputError, match="does not fit"):
            reprogrammed(DeviceTables(), 1, loader, replace(MODEL, sram_blocks_per_stage=0))
