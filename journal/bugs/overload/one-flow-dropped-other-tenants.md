# One tenant's single flow dropped another's packets

**How it showed.** A demand that was shared between two paths was sent in one flow. Another tenant on that link lost 14 to 22%.

**Cause.** A link had one queue, and dropped the newest packets, whoever's they were.

**Fix.** Each deployment has its own queue for a link. They are served by what is reserved there for demand, then for backups, and
then equally. The clock is the bytes that the link has carried, so the forwarding machine still needs no time.

**Not chosen.** Marking as excess what passes a meter on each link. A switch that catches up after a stall passes any such meter,
and its packets within demand would then be dropped. A meter deep enough for that lets a large flow fill the shared queue.

**Test.** `tests/forwarding/test_outbox.py`.

**Cost.** The tenant with the large flow has 5 s of queue and more before its port is limited, and its own rollouts wait in that.

**Found by.** The independent review of the packet engine in 0.3.0.
