"""Splits one BMv2 program into a chain of them, with the fewest bytes carried between."""
