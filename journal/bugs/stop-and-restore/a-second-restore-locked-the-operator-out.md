# A second restore locked the operator out

**Found by** a tester that wrote none of the code.

**Seen.** Two backups were restored to a stopped folder, the second from after fewer rotations. The new token got 401.

**Cause.** The second note replaced the higher token number, which the store keeps.

**Fix.** The note keeps the higher number.

**Test.** `test_a_second_restore_keeps_the_note_of_a_later_rotation`.
