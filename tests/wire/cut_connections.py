"""Cuts loopback with nftables, and prints what TCP's users saw. Give it a network namespace."""

import asyncio
import contextlib
import json
import socket
import subprocess

from tasuki.net import tcp
from tests.support.waiting import until

CUT = "add table inet cut; add chain inet cut in { type filter hook input priority 0; policy drop; }"


def run(*command: str) -> None:
    subprocess.run(command, check=True)


async def main() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server, await tcp.connect(*server.getsockname()) as unread:
        with contextlib.suppress(BlockingIOError):
            while True:
                unread.send(bytes(1 << 16))
        with await tcp.connect(*server.getsockname()) as connection:
            await asyncio.sleep(2)
            seen = {"slow reader is cut off": tcp.is_unacknowledged(unread)}
            run("nft", CUT)
            connection.send(b"lost")
            dial = asyncio.create_task(tcp.connect(*server.getsockname()))
            await until(lambda: tcp.is_unacknowledged(connection))
        with_no_answer, *_ = await asyncio.gather(dial, return_exceptions=True)
        seen["dial gives up"] = isinstance(with_no_answer, TimeoutError)
    print(json.dumps(seen))


if __name__ == "__main__":
    run("ip", "link", "set", "lo", "up")
    asyncio.run(main())
