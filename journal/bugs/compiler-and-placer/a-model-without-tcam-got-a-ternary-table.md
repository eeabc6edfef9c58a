# On a fabric of two models, one ternary table and one counter were refused

**Seen.** Found by a check of the clients. Leaves had TCAM and no arrays, and spines the reverse. Each was accepted alone, and both
together were refused on the empty fabric.

**Cause.** A model with no TCAM was taken to have one block a stage, so a small ternary table seemed to fit it and was never meant for
another model.

**Fix.** A model that has none of a kind of memory holds no table that needs it.

**Test.** `test_a_table_gets_another_model_if_the_usual_one_has_none_of_its_kind_of_memory` in `tests/split/search/test_solvers.py`.

**Cost.** None.
