# Packet-ins expired while no leader fetched them

**Seen.** Found by the promise check. A primary that read all the time missed 14 packet-ins, at the steps of a change of the fabric. They
were counted as `cpu_unread`.

**Cause.** A change of the fabric begins a new term, and nothing is fetched for about 2 s. Packet-ins waited for 1 s, whether it was the
controller or the leader that kept them waiting.

**Fix.** A fetch tells the endpoint that a controller reads, and that holds until a leader says otherwise: when the controller stays behind,
or a second after its stream has ended in a term that goes on. Until then nothing expires. What has waited for a leader may wait as much longer
for the controller, so one that keeps up with the rate loses nothing. After 35 s with no leader, the relays have ended the streams, and the
packets expire. What a dying leader had already fetched is still lost, and counted.

**Test.** `test_packet_ins_outlast_a_leader_that_fetches_none_for_a_while` and the next in `tests/p4runtime/test_leader_changes.py`, and two
on the queue in `test_packets.py`.

**Cost.** Up to 16 MB for each deployment at its endpoint. If a controller goes with its leader, the next one may get packets that are 35 s
old, and those that nobody gets are counted that late. The leader has a new order for endpoints.
