"""What the numbers in a version's rows, cells and value sets mean, and how they follow an edit.

description   the type of everything that holds state in one version
source        notes in p4c's JSON the types that the P4 source declares
shape         the part of p4c's JSON that bears on types
sites         names the constants in it that may be members of an enum
uses          finds the places in that JSON that have one type
constants     chooses the `const`s that give a stored number its meaning
inference     works out a description from p4c's JSON
recoding      compares two descriptions
"""
