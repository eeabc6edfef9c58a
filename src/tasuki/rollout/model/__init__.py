"""All that is stored, and the indexes and sums that follow from it alone."""
