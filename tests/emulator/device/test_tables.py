from tasuki.emulator.device import loading
from tasuki.emulator.device.tables import Tables, check_pipeline, compile_pipeline
from tasuki.emulator.device.worker import Loader
from tasuki.forwarding import Pipeline
from tasuki.wire.p4runtime.externs import DeviceConfig
from tests.control.domain.rig import BLOBS, FABRIC, segment


def reprogrammed(held: Tables, number: int) -> Tables:
    config, loader = DeviceConfig("boot", number, Pipeline(number, (segment(),)), BLOBS), Loader(0.1)
    return compile_pipeline(check_pipeline(config, FABRIC.switches["s0"].model, held, loader), loader)


def compiles_nothing(program: bytes) -> bool:
    return loading.segment_image(program) is loading.held_images[program]


def test_a_segment_that_stays_through_a_reprogramming_keeps_only_its_code():
    first = reprogrammed(Tables(), 1)
    before, after = first.segments["marker"], reprogrammed(first, 2).segments["marker"]
    assert after.engine is not before.engine
    assert after.engine.image is before.engine.image
    assert after.engine.machine_code is before.engine.machine_code
    assert Loader(0.1).run(compiles_nothing, after.program)
