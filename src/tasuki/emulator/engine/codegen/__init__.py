"""Compiles a program to the native machine's bytecode. It must mean what `tasuki.p4.Interpreter` does."""
