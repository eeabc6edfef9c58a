"""Meters with rates. The loader rewrites each as a table of rates and a register of token buckets.

No later layer needs to know about meters. Rates are rows, which are stored, written and versioned like any
other. A register has one owner, which all its packets visit, so a rate holds for the whole deployment, and
the buckets outlast drains and edits. Only the meters that the entries name are rewritten, so the rest cost
nothing.

A direct meter is made to give the id of the row that was hit. Its table of rates has a row for each id that
has rates, which also says which cell holds that row's buckets.

rates      how rates are given, and the rows that stand for them
buckets    the table that colours a packet
rewriting  puts that table where the program runs the meter
"""
