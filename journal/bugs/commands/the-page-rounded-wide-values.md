# The page rounded keys and arguments beyond 53 bits

**Seen.** Found by a check of the clients and connectors. Three rows with different IPv6 keys were all shown as `4.254076641128259e+37`.

**Cause.** The browser reads every number in JSON as a double.

**Fix.** Wider integers are read from their text, and shown in hexadecimal.

**Test.** `test_values_that_are_too_wide_for_a_double…` in `tests/web/test_page.py`.

**Cost.** None.
