import pytest

from tasuki.errors import InputError
from tasuki.net import frames
from tasuki.net.checksums import has_wrong_checksum

ENDS = [("10.0.0.1:5", "10.0.0.2:80"), ("[2001:db8::1]:5", "[2001:db8::2]:80")]


def flipped(frame: bytes, at: int) -> bytes:
    return frame[:at] + bytes([frame[at] ^ 1]) + frame[at + 1 :]


@pytest.mark.parametrize("tags", [b"", bytes.fromhex("88a8000181000002")])
@pytest.mark.parametrize("tcp", [False, True])
@pytest.mark.parametrize("ends", ENDS)
def test_a_changed_address_or_payload_makes_a_checksum_wrong(ends, tcp, tags):
    plain = frames.build(*ends, tcp=tcp)
    frame = plain[:12] + tags + plain[12:]
    assert not has_wrong_checksum(frame)
    assert not has_wrong_checksum(flipped(frame, 3) + b"padding")
    assert has_wrong_checksum(flipped(frame, len(tags) + 28))
    assert has_wrong_checksum(flipped(frame, len(frame) - 1))


def test_what_cannot_be_checked_passes():
    udp = frames.build(*ENDS[0], tcp=False)
    assert not has_wrong_checksum(udp[:40] + bytes(2) + flipped(udp, len(udp) - 1)[42:])
    assert not has_wrong_checksum(udp[:12] + b"\x08\x06" + udp[14:])
    assert not any(has_wrong_checksum(udp[:length]) for length in range(len(udp)))


@pytest.mark.parametrize("source", ["10.0.0.1:5", "2001:db8::1:5", "[2001:db8::1]", "[10.0.0.1]:5"])
def test_an_ipv6_frame_needs_an_ipv6_source_in_brackets_with_a_port(source):
    with pytest.raises(InputError):
        frames.build(source, ENDS[1][1], tcp=False)
