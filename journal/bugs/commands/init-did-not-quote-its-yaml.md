# `init` did not quote its YAML

**How it showed.** `tasuki init null.json` and `tasuki init 'a #b.json'` wrote files that could not be planned.

**Cause.** Names were pasted into the text.

**Fix.** `starter.quoted` writes the name, the program, endpoints, defines and folders.

**Test.** `tests/api/test_starter.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
