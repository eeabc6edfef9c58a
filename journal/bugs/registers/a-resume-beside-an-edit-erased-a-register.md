# A resume beside an edit erased a register

**Seen.** Under a pause, a version with other presets was held. A third, with none, was being compiled when the resume came. The second served for a moment, and the third
then began from the first's presets. No loss was reported. A check of the data plane found it.

**Cause.** An edit under a pause takes over the registers of the version that serves, since the held ones never will. The resume made that untrue.

**Fix.** A resume takes its turn among the deployment's edits, over HTTP and P4Runtime. A pause still takes effect at once.

**Test.** `test_a_resume_lets_no_held_version_serve_ahead_of_an_edit_that_began_under_the_pause`, in `tests/control/test_submitting.py`.

**Cost.** A resume is answered only after the edits that came before it.
