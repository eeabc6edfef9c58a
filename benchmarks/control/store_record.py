"""Commits without pause while you break the store's machines, and checks that no acknowledgement was false.

python -m benchmarks.control.store_record STORE_URL SECONDS

Each commit adds a key of its own, and rewrites two large ones that must always agree. Every few seconds,
and after every lost term, a new term reads the ledger back from the store.
"""

import asyncio
import random
import sys
import time

from tasuki.errors import DeposedError
from tasuki.store import campaign, open_store

TERM_S = 3.0
STALL_S = 0.5


def faults_in(ledger: dict[str, bytes], acknowledged: list[str]) -> int:
    return sum(key not in ledger for key in acknowledged) + (ledger.get("left") != ledger.get("right"))


async def record(url: str, seconds: float) -> int:
    acknowledged: list[str] = []
    faults, terms, last = 0, 0, time.time()
    end = last + seconds
    async with open_store(url) as store:
        while True:
            term, terms = await campaign(store, "record", ""), terms + 1
            try:
                faults += faults_in(await term.load(), acknowledged)
                if time.time() > end:
                    break
                term_end = time.time() + TERM_S
                while time.time() < term_end:
                    key, size = f"{term.epoch}.{len(acknowledged)}", random.choice([100] * 200 + [700_000])
                    await term.commit({key: b"", **dict.fromkeys(("left", "right"), random.randbytes(size))})
                    acknowledged.append(key)
                    if time.time() - last > STALL_S:
                        print(f"at {last:.0f}: no commit for {time.time() - last:.1f} s", flush=True)
                    last = time.time()
            except DeposedError as error:
                print(str(error)[:200], flush=True)
            finally:
                await term.resign()
    print(f"{len(acknowledged)} commits acknowledged in {terms} terms, {faults} faults")
    return faults


if __name__ == "__main__":
    sys.exit(bool(asyncio.run(record(sys.argv[1], float(sys.argv[2])))))
