"""Compiles a program to the native machine's bytecode. It must behave as `tasuki.p4.Interpreter` does."""
