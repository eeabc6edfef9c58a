"""Ends one half of an idle session behind a cut, and waits for the other. Give it a network namespace."""

import asyncio
import select
import socket

from tasuki.emulator.node.handshake import prepare
from tests.support.waiting import until
from tests.wire.cut_connections import CUT, run


async def main() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
    ):
        with server.accept()[0] as far:
            prepare(near)
            prepare(far)
            run("nft", CUT)
        run("nft", "flush ruleset")
        await until(lambda: select.select([near], [], [], 0)[0])


if __name__ == "__main__":
    run("ip", "link", "set", "lo", "up")
    asyncio.run(main())
