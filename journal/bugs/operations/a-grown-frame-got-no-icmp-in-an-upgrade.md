# A frame that grew too large got no ICMP, as its rack restarted or after it was buffered

**Seen.** Found by the promise check, in two runs, each time once among 2,500 such frames. One had entered as an upgrade restarted its rack.
It was counted as `too_big`, and the host's next frame was answered.

**Cause.** Two were found by reading, and built by hand. The records do not show which the check met.

- An endpoint remembered its large frames only in its process, and a report that came between two processes found no socket.
- A segment traced a packet back only if it had a link for it at that moment. One that was buffered, or whose way to its rack had just died,
  was found too large later, and only counted.

**Fix.** An endpoint that is asked to restart leaves its successor the first 160 bytes of its last 512 large frames, and its socket for
reports. A last segment remembers the frames that it has made longer than the MTU, so the switch can trace one that it drops later. An endpoint
that crashes still answers none of the frames that it had let in.

**Test.** `test_a_frame_that_grows_is_answered_though_its_rack_has_restarted_since_it_entered` and the next, in
`tests/emulator/node/test_grown.py`. Through three upgrades of a real cluster, 47 of 5,456 dropped frames had no answer before, and none of 5,550 after.

**Cost.** Two fingerprints for each frame over the MTU that a last segment hands straight to its rack.
