# A source's name reached a shell

**Seen.** Found by a model that wrote none of the code. A `.p4` file with a space or an accent in its name failed in the preprocessor. A Latin-1 comment inside a statement gave "Invalid UTF-8", and `-D 'F(x)=x'` was turned down.

**Cause.** p4c pastes its input's name into a shell command, so a name with `;` would even run one. It escapes quotes and backslashes first, so the name cannot be quoted. It also copies source text into its JSON byte by byte.

**Fix.** A name that needs quotes goes to the preprocessor as `-include`, behind an option that p4c pastes as it is. A link with a plain name was turned down: included files would be sought beside the link. Bytes that are not UTF-8 are replaced.

**Test.** `tests/inputs/test_preprocessing.py`.
