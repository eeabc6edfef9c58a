# A `read` token held up its tenant's writes, and its own removal

**Found by** a model that wrote none of the code.

**How it showed.** Ten captures of a minute left the tenant's writes, and the `DELETE` of that token, unanswered.

**Cause.** Requests queued by tenant and method, so a capture took a turn for changes. The 1,024 places of a tenant were shared by all its tokens too.

**Fix.** `RequestContext.queue` gives captures, and all requests of tokens that may only read, a queue of their own. The owner's requests about tokens have another, so a leaked `write` token cannot hold up its removal either.
A guarded edit's time limit used to start again after its measuring, which forgave its wait for a turn. Now only the measuring is left out.

**Options.** Putting captures among the reads would let eight of them stop `tasuki status`, and the read that a command makes before it writes.

**Test.** `test_no_reader_holds_up_a_change_and_no_token_its_own_removal` in `tests/api/test_tokens.py`. The time limit has no test of its own.

**Cost.** A tenant can have three times as many requests under way.
