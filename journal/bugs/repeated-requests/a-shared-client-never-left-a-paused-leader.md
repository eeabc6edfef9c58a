# A `Client` with over 100 threads never left a paused leader

**Seen.** Found by a model that wrote none of the code. None of 120 writes was answered in 64 s, and another client's was in 4 s. By reading, a request that was made, and repeated after its token had ended, also got a plain 401.

**Cause.** The waiting requests filled httpx's pool of 100 connections, which the search for the next leader needs too.

**Fix.** The pool has no bound but the caller's threads. A 401 after an unanswered attempt says that the request may have taken effect.

**Test.** The last two tests in `tests/api/test_client.py`.
