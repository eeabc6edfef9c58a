# An import of GraphML lost a link's speed

**Found by** a model that wrote none of the code. [The new reader](inputs-that-were-misread-or-turned-down.md) caused it.

**How it showed.** A link of 250 Mbit/s got the default of 1,000, in silence. The file had two keys named `mbps`, one for each type. 0.7.0 read it rightly.

**Cause.** Each key set its attribute, so the last one's lack of a value overwrote the first one's value.

**Fix.** Defaults are taken first, and then the element's own data.

**Test.** `test_graphml_may_have_a_key_for_each_type_of_an_attribute` in `tests/workload/test_topologies.py`.

**Cost.** None.
