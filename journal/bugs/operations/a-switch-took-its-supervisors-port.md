# A switch took its supervisor's port in an upgrade

**How it showed.** A check of the fixes for load found it, in the [second fix for grown packets](../overload/icmp-went-to-a-packet-that-ended-alike.md).
A program that adds a header ran on a machine's first switch, and was edited during `tasuki upgrade`. `up` ended with "Address already in use",
took every node with it, and a register was lost. Without an upgrade, no grown packet that had passed a segment on that switch got ICMP.

**Cause.** Switches had begun to take reports by UDP at the port number of their links. For a machine's first switch, the supervisor's process probe has that.
The switch tried at each new route, and got the port while the supervisor was replacing itself.

**Fix.** That switch listens on a local socket and never binds the port. The probe passes on what is too long to be a question, and the switch checks its proof.

**Test.** `tests/wire/test_overload.py`.

**Cost.** One more datagram for such a report. One that comes while the supervisor replaces itself is lost, and the host's next try is answered.
