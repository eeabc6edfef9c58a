# Presets that a file does not name

**Who found it.** A model that wrote none of the code, following the tutorials.

**How it showed.** `register_write` was replaced by `register_reset`, and the cell kept its preset. With the line only taken out, the version's tests ran without the preset that it then inherited, and passed.
`plan` listed a change of presets both times.

**The cause.** A register that a file does not name keeps its presets. The reader of commands forgot a register at its reset, and the tests and the plan each read only the document.

**The fix.** `register_reset` and `reset_state` name the register, with 0 for every cell. Tests get their presets from `inherit_presets`, as the compiler and traces do. The plan lists only registers that the file names.

**The tests.** `tests/inputs/test_command_files.py` and `tests/p4runtime/test_inheritance.py`.
