# The page's trace stayed after a register write or a link's drain

**Seen.** Found by a model that wrote none of the code. The page showed a port that a new trace no longer gave.

**Cause.** A trace was made again only when the status or the entries' revision changed. Neither shows cells, which packets also write, or routes.

**Fix.** A trace also expires, after 2 s or ten times as long as it took, whichever is longer.

**Test.** `tests/web/test_truthful_page.py`.

**Cost.** One trace every few seconds for each page that shows one.
