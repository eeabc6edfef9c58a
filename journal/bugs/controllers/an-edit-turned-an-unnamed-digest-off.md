# An unrelated edit turned one unnamed digest off, and another on

**Seen.** Found by a model that wrote none of the code. A controller turned on `digest(1, {a, b})`. An edit added a `hash`, and left the P4Info's digests as they were. That digest was then off, and another was on.
An unnamed digest that was a lone field, or had a `bool`, an `error` or a header, could not be turned on at all.

**Cause.** [The first fix](an-unnamed-digest-could-not-be-turned-on.md) stored the setting under the JSON's `tuple_M`, and p4c numbers those over all of a program's tuples. It also took widths only from a tuple's bit strings.

**Fix.** Such a digest has a second name, made of the widths of all its numbers, and the setting is stored under that. An entries file may still use p4c's name. At first a controller then got none of those digests, which another model found. It is now bound to whichever name is in use.

**Test.** `test_a_digest_with_no_named_type…` in `tests/p4runtime/test_finer_points.py`.

**Cost.** Reading a program's externs now decodes its headers too. That was not timed.
