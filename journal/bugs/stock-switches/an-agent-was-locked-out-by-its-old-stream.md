# A restarted agent was locked out by its own old stream

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** Over TCP, a switch did not learn that an agent had ended. Each new agent got "Election id already exists", and exited.

**Cause.** Every agent bid the election id 1.

**Fix.** An agent draws its first bid at random, and outbids the highest id that the switch then names. The time of day would also rise, but not after a clock is set back.

**Test.** `test_an_agent_takes_a_switch…` in `tests/stock_agent/test_switch.py`. The tests' model of the switch now holds elections.

**Cost.** An agent also outbids a controller that is not Tasuki's. It used to exit if that one had a higher id.
