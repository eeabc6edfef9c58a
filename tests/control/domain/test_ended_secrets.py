"""A node's P4Runtime stream outlasts a rotation only if its controller knows the new secret."""

from dataclasses import replace

import pytest

from tasuki.emulator.process import serving
from tasuki.errors import UnavailableError
from tasuki.wire.p4runtime.client import NodeClient
from tasuki.wire.p4runtime.service import ElectionId
from tests.control.domain.rig import CONTROLLERS, FABRIC, NODES, directory_of
from tests.support.keyrings import keyring, keyring_in

HIGHER_BID = ElectionId(2, 1)


@pytest.fixture
async def directory(tmp_path):
    directory = replace(directory_of(NODES, CONTROLLERS), keyring=keyring_in(tmp_path / "keys", b"old"))
    async with serving("s0", FABRIC, directory):
        yield directory


async def hear_an_echo(client, _directory):
    await client.probe()
    while await client.receive() is not None:
        pass


async def hear_of_a_new_primary(client, directory):
    async with NodeClient("s0", directory, HIGHER_BID).connected():
        while await client.receive() != HIGHER_BID:
            pass


async def after_a_rotation(use, directory, clients_keyring):
    client = NodeClient("s0", replace(directory, keyring=clients_keyring), ElectionId(1, 1))
    async with client.connected():
        while not isinstance(await client.receive(), bytes):
            pass
        keyring_in(directory.keyring.source, b"new")
        await use(client, directory)


@pytest.mark.parametrize("use", [hear_an_echo, hear_of_a_new_primary])
async def test_a_stream_goes_on_with_the_new_secret(directory, use):
    await after_a_rotation(use, directory, directory.keyring)


@pytest.mark.parametrize("use", [hear_an_echo, hear_of_a_new_primary])
async def test_a_stream_ends_without_the_new_secret(directory, use):
    with pytest.raises(UnavailableError, match="has ended"):
        await after_a_rotation(use, directory, keyring(b"old"))
