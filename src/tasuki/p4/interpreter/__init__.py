"""The plain reference interpreter: what a program means, written to be read. It is not meant to be fast."""
