# Connections that were opened with a stolen secret outlasted its rotation

**Found by** a model that wrote none of the code, for links. The other three were found by reading.

**How it showed.** A session that was opened with the old secret went on carrying packets and messages after the rotation had ended.

**Cause.** The secret was checked only when a connection opened.

**Fix.** Trust lasts only as long as the secret that earned it (`Keyring.has_ended_any`).

| connection | once its secret has ended |
|---|---|
| a link | The node notices within 2 s, and challenges the neighbour inside the session. A wrong proof ends the session at once, and no proof within 16 s. |
| a controller's stream to a node | The node takes and says nothing more on it, until it gets a new credential on that stream. |
| a connection that may read a node for its certificate, or for an earlier proof | Each call needs the new secret. |
| the leader's channel to a controller | It fails at its next message, and the leader dials again. |

**What was weighed.** Closing links would lose the packets on them. Holding their packets until the proof has come would stall flows behind a neighbour that is short of a core.
Closing controllers' streams would show every node as out of reach for a moment.

**Test.** `tests/emulator/node/test_challenges.py`, `tests/control/domain/test_ended_secrets.py`, and the last in `tests/wire/test_channel.py`. `tests/live/test_rotation.py` shows that no packet is lost.

**Cost.** One `stat` for each message on a stream or a channel, and one every 2 s on each node. A true neighbour that gets no core for 16 s just then is fenced.
