"""A rotation ends the sessions of those who know only the old secret, and costs the others no packet."""

import asyncio
from dataclasses import replace

import pytest

from tasuki.emulator.datapath import frames
from tasuki.emulator.node.challenges import LOOKS_FOR_A_PROOF
from tasuki.emulator.node.handshake import Handshake
from tests.support.graphs import stateless
from tests.support.keyrings import keyring, keyring_in
from tests.support.waiting import until


@pytest.mark.parametrize("one_machine", [True, False])
async def test_true_neighbours_keep_their_sessions_and_lose_no_packet(start_rig, tmp_path, one_machine):
    rig = await start_rig(keys=keyring_in(tmp_path / "keys", b"old"), one_machine=one_machine)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    of_nodes = [node._links for node in rig.nodes.values()]

    def sessions():
        return [link.session for links in of_nodes for link in links.by_neighbour.values()]

    before, traffic = sessions(), asyncio.create_task(rig.traffic(200))
    await until(lambda: rig.received)
    keyring_in(tmp_path / "keys", b"new")
    for _ in range(LOOKS_FOR_A_PROOF + 1):
        for links in of_nodes:
            links.follow_secrets()
        await until(lambda: not any(links._challenges.are_due() for links in of_nodes))
    await traffic
    assert len(await rig.all_delivered()) == 200
    assert sessions() == before


@pytest.mark.parametrize("answers", [True, False])
async def test_a_session_that_was_opened_with_the_old_secret_alone_ends(start_rig, tmp_path, answers):
    rig = await start_rig(keys=keyring_in(tmp_path / "keys", b"old"), elsewhere={"a"})
    links, loop = rig.nodes["b"]._links, asyncio.get_running_loop()
    with await Handshake("a", "b", replace(rig.directory, keyring=keyring(b"old"))).dial("b") as session:
        await until(lambda: links.by_neighbour["a"].session)
        keyring_in(tmp_path / "keys", b"new")
        assert b"Challenge" in await loop.sock_recv(session, 1024)
        if answers:
            session.send(frames.encode([frames.Proof(bytes(32))])[0])
            assert await loop.sock_recv(session, 1024) == b""
        else:
            for _ in range(LOOKS_FOR_A_PROOF):
                links.follow_secrets()
        assert links.by_neighbour["a"].session is None
