# A steady 45,000 digests a second lost a third

**Found by** a model that wrote none of the code, on 0.7.0.

**How it showed.** As `digest_over_rate`, with no burst, although a controller may get 50,000 a second.

**Cause.** The collector had a tenth of a core, which was 26,000 digests a second on that machine.

**Fix.** It rests only so long that it still takes 60,000 a second from its busiest segment, and never takes over half of a core.

**Test.** The last in `tests/emulator/device/test_digests.py`.

**Cost.** A flood of digests takes about a quarter of a core, and not a tenth.
