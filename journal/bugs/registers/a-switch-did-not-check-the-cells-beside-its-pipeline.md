# A switch did not check the cells beside its pipeline

**Found by.** A model that wrote none of the code. It read the documents.

**How it showed.** `tasuki switches` left out a cells-only standby's SRAM, and the switch took any amount.

**Cause.** Only the planner counted it. It also left out a deployment's own earlier cells.

**Fix.** The switch refuses routes whose cells do not fit beside its pipeline, and reports their blocks. The planner uses the same function.

**Test.** `test_cells_beside_the_pipeline_are_reported_and_must_fit_its_free_sram`.

**Cost.** None.
