# `init` named another include folder

**Seen.** Found by a model that wrote none of the code. Behind a symbolic link, `apply` deployed another file than `init` had read.

**Cause.** The relative path was made without resolving links.

**Fix.** Both folders are resolved.

**Test.** `test_init_names_the_same_include_folder_from_behind_a_symbolic_link`.

**Cost.** None.
