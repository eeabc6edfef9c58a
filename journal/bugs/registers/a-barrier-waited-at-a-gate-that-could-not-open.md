# A barrier waited at a gate that could not open

**The symptom.** A register's arbiter rode out an outage, and a relay of the writes died. The deployment's flows stopped for good. An outside check found it, and the random worlds had not.

**The cause.** The owner had lost both streams, so only an heir's receipt could open its gate. The heir begins once the old holder is over, and that needs its sources closed.
But a rack had sent a planned barrier, and does not close until it is answered. The barrier waited at the gate, with no time-out.

**The remedy.** At a holder that is stranded in superseded routes, a planned barrier has the patience of any other: after a second it marks the packets and goes on (`forwarding/machine/barriers.py`).
To empty the gate would have been a second faster, but drops packets that the heir can save. In the model, the longest delay of such a failure is 3.2 s.

`tests/rollout/test_riding_out_registers.py` kills each relay with each member out.
