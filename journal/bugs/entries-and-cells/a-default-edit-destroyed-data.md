# An edit with default settings destroyed cells and written rows

**Seen.** Found by a model that wrote none of the code. Narrowing, shrinking or renaming a register only warned, and no undo brought the cells back. `tasuki traffic` replaced any deployment of the same name.

**Cause.** The losses were worked out, and then only displayed.

**Fix.** `refuse_data_loss` refuses them unless the request accepts the loss. `tasuki traffic` marks its versions, and replaces others only with `--replace`.

**Test.** `tests/p4runtime/test_inheritance.py`, both models in `tests/p4runtime/test_model.py`, and `test_only_its_own_deployments_are_replaced_unless_it_is_told_otherwise` in `tests/cli/test_traffic.py`.

**Cost.** Such edits need a flag.
