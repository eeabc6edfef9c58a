# A resubmitted frame was changed

**Seen.** A review of the fix for clones on a later pass: a program whose parser copies a header into one that is emitted, or hashes into
one, resubmitted the changed frame. So did one that emits only part of a stack, a header amid a stack, or a header twice.

**Cause.** A resubmitted frame is rebuilt by deparsing what the parser left. The check that this gives the frame as it came knew only
assignments, `setValid` and `setInvalid`, and only a stack's last element.

**Fix.** It goes by all that a step writes, and by every element. At first it refused any header that is emitted twice. A check of the fixes
found a sound program refused by that, so now only one that the parser extracts or writes counts.

**Test.** `test_no_packet_is_resubmitted_with_another_frame_than_it_came_with`, and
`test_a_header_that_the_parser_leaves_alone_may_be_emitted_twice_by_a_program_that_resubmits`.

**Cost.** Such programs were accepted, and are now refused like those whose parser assigns to a header.
