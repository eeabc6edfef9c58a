# A planted `prometheus.yml` could have the token sent elsewhere

**Seen.** By reading: `tasuki prometheus` wrote into a file, or through a link, that another user had put in its folder. A check of the
clients left it as a lead.

**Cause.** Only the token's own file was replaced. But Prometheus sends the token wherever the configuration says.

**Fix.** Every file is replaced. The folder must be the user's own, and loses others' right to write, as a state folder does.

**Test.** `tests/cli/test_prometheus_folder.py`.

**Cost.** Only that user can read the configuration, as was so of the token.
