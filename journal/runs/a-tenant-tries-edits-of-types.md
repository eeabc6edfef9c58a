# A tenant tries edits of types
