"""A world in which half of all banks are large, so that controllers write other changes first."""

import zlib

from tasuki.wire.p4runtime.externs import BankKey
from tests.simulator.world import World


class WorldWithLargeBanks(World):
    def preparing_s(self, key: BankKey) -> float | None:
        return self.rng.uniform(0, 1.0) if zlib.crc32(key.digest.encode()) % 2 else None
