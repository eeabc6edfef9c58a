# Open: a frame that grew too large got no ICMP as its rack restarted

**Seen.** Found by the promise check, once among 2,514 such frames. It was counted as `too_big`, and the host's next frame was answered.

**Cause.** Untraced. An endpoint remembers such frames only in its process, so one that enters just before a restart cannot be answered by
the next.

**Fix.** None tried.

**Test.** None. A later run of the check had one more such frame, of 2,555.

**Cost.** None.
