# Refusals were falsely proven

**How it showed.** `proven` was true on a fabric of two models that held the program, for an envelope that could be narrowed, and for links that others happened to hold.

**Cause.** Each proof held only for one model, one compiler or one moment.

**Fix.** `split/search/proofs.py` proves only from the program's own tables and arrays, against every model. A demand is proven on empty links. Envelopes,
`unsupported` and `packet_work` are never proven. Each oversized table now gets a model of its own, so the first program is placed.

**Test.** `tests/place/test_proofs.py`.

**Cost.** A demand that others block now waits for rest and tries to make room before it is refused.

**Found by.** The independent review of the splitter in 0.3.0.
