# Reads that were turned down stalled other tenants

**Found by** a model that wrote none of the code.

**How it showed.** Eight clients asked again and again for the last page of 4 million rows. 97% got 429, yet another tenant's writes took 0.5 to 1.6 s instead of 10 ms.

**Cause.** The leader copied the rows on its event loop first, and checked the rate afterwards.

**Fix.** While a payer owes for earlier listings, its view of the entries raises at the start of any listing. The read then waits in line or gets 429, with nothing copied. Tokens that may only read pay apart, since a write's checks and a guarded edit list rows too.

**Options.** Making every read wait first would also hold up the glance that each command makes before it writes. A flag from each caller would be forgotten by the next route, and P4Runtime's reads know only inside the look whether they list.

**What it leaves.** A listing that is allowed still copies its keys in one piece.

**Test.** `tests/control/test_listings.py`.

**Cost.** A tenant that also uses `read` tokens can list twice as much.
