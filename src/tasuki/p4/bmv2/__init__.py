"""BMv2's JSON, in and out. Its ids, dictionaries and booleans stop here."""
