# A million rows

The figures are in [the decision](../decisions/rows-in-chunks.md).
