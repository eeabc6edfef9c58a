# In YAML some MAC addresses silently became others

**Seen.** A rule that blocked `52:54:00:12:34:56` was stored as `00:09:93:d7:96:f0`, and the sender passed. `010` became 8.

**Cause.** PyYAML follows YAML 1.1, which has numbers in base 60 and octal numbers with a leading 0.

**Fix.** Plain values are resolved as in YAML 1.2 (`fabric/yaml_scalars.py`). A number with a leading 0 stays text.

**Test.** `tests/fabric/test_documents.py`, `test_yaml_…`.

**Cost.** `yes`, `no`, `on` and `off` are now text, so `keep_entries: yes` is refused and must be `true`.

**Found by.** The independent review of what tenants use in 0.3.0.
