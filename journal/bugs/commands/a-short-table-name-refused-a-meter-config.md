# A row with rates could not name its table by an ending

**Seen.** Found by a model that wrote none of the code. It was turned down: "a meter_config needs a direct meter".

**Cause.** The name as written was compared with the meter's table.

**Fix.** Each ending of the table's name counts.

**Test.** `test_a_row_with_rates_may_name_its_table_by_an_ending`.

**Cost.** None.
