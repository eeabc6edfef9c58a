# The repeat of a large PUT got 422 after an upgrade

**Seen.** 0.4.0 had acknowledged the same key and bytes.

**Cause.** Its receipt has the digest of the body, and later ones that of the stored form.

**Fix.** If a receipt differs from the stored form, the body's own digest is compared.

**Test.** `tests/control/test_old_entries.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
