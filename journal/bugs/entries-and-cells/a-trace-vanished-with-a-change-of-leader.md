# The page's trace vanished when a link was drained

**Found by.** The browser test for [a trace that outlived its route](a-trace-outlived-registers-and-routes.md), which never saw the new route.

**Cause.** A link's drain changes the fabric, which begins a new term, often under another orchestrator. The page follows by loading anew from there, and the traced packet was only in its memory.

**Fix.** The packet is in the address, like the reader's other choices, and a page that loads with one traces it.

**Test.** `tests/web/test_truthful_page.py`: a link's drain, and a plain reload.

**Cost.** None.
