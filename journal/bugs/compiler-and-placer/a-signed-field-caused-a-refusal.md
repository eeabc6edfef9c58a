# A signed field caused a refusal

**How it showed.** Nine small tables were placed with `bit<16>`, and refused with `int<16>`.

**Cause.** The last segment converted the field with `two_comp_mod`, which takes a stage that the search had not counted.

**Fix.** The conversion is written in glue.

**Test.** `test_to_write_a_signed_field_takes_no_stage_that_the_search_has_not_counted`.

**Cost.** None.

**Found by.** The independent review of the splitter in 0.3.0.
