# Strings from before 0.6.0 can miss the renaming of their type

**Seen.** After an upgrade, a type was renamed before any P4Runtime write. "red" was read as "65535", and eleven versions later for good.

**Cause.** The fields' types were stored only by a write, which finds them in the kept versions.

**Fix.** The conversion to schema 6 reads each kept version's P4Info, and stores the types. To store them at a controller's first call was tried first, and failed if none called for ten versions.

**Test.** `tests/p4runtime/test_numbering.py`.

**Cost.** An upgrade loads each kept version of a deployment that has strings.

**Found by.** A model that wrote none of the code.
