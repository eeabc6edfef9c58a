# Where the time goes at three million packets a second

The question: with `kestrel` at the brief's 3 Mpps, through edits and a drain, what do the 32 cores do, and what does an edit wait for?
Scaled runs have misled us twice, so each table needs all 32 cores of a machine that does nothing else.
