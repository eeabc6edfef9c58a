# One table of run states, and a stop with no timer for packets

## The problem

Stop, backup and restore had 45 bug files, 21 of them from the last third of the history. Their state was in seven flags: `is_starting`, `load_at_stop` and
`has_unclosed_routes` on deployments, `stopped` on every node, `unclosed` and `unfinished` on tallies, and `is_stopped` over all. Two bugs were open. A stop gave up on a queue
that no count showed, and lost a register's last 200 writes. And it succeeded with 22 packets still buffered.

Both had one cause. A stop switched the planner off, and did its work by a rule of its own: wait while some count moves, and give up after 5 s. With no planner nothing resumed or
swept a buffered packet, so a generation might never close. That is why it needed a timer, and each fix gave the timer one more sign of progress.

## The invariant

A deployment leaves `closing` only when every node in reach reports all its generations closed. Registers are stored only after that. The planner goes on repairing, so that always
comes: a buffered packet gets routes, or is swept and counted. The one timer left says when to answer that a *silent* node has something unsaved. Its cells stay in custody.

## How buffered packets get routes while the racks stay shut

| option | for | against | |
|---|---|---|---|
| Nodes report how much they buffer, as progress | Small | Mends the first bug only, and keeps the timer | not built |
| Wait for empty buffers before the stop begins | No new routes | Never ends under traffic to a silent rack | not built |
| Every deployment first gets real routes with shut ports | One path | Routes all deployments at every stop, and needs a flag in the protocol | not built |
| Such routes only if packets are buffered, and a state for them | No cost in the usual stop | The flag, and two more transitions | not built |
| **Ordinary routes, ended in the save that commits them** | No new message, flag or state: nodes already wake generations that are superseded | Each round of buffering takes a generation | chosen |

Of the 22 cases in `tests/rollout/test_stop_behind_a_queue.py`, 20 fail on the earlier code.

## The other flags

`load_at_stop` is now the `load` of the empty generation, which the books of links count like any other's. `stopped` is one record with the nodes' boots, which also ends the wait for
a stored boot before a stop.

For a restore, a state `restored` was built first: it counted the loss once, and called it unknown if any rack was silent. Two tests then had 100 lost packets uncounted that the flags
had counted, one of them needlessly, since the rack came back with its counts. So a closed, empty generation now stands for the ended routes, and waits in `unheard` for each rack, as any closed generation does.
If a rack dies first, the flags asked its switches what it had let in. That is given up: `count_gaps` says that the number is unknown. It says the same after a lost store, where nothing was said.

## Wrong guesses

- The test of the second bug never had a buffered packet. Its five went into the paused switch over an idle link, and are lost with no stop too. Its successor sends one packet first.
- "Nodes in reach always close" is false with no controller: nobody is then known to be out of reach. The first version waited for ever on a paused controller, which only a real cluster showed.
  The request now ends after 10 s of that.
- To wake paused processes at the first Ctrl-C would make it impossible to test an interrupted stop from outside. They are woken only once the stop has failed.

## What 900 more seeds of `--stops` found

Three failed, all in a start under maintenance. A restore forgot that a drained switch had been recalled. And a start took a silent switch for lost at once if its drain had been asked
for, and overloaded the way round. Both have tests that are built by hand. In the third, a drain with leave to drop was granted while another switch was dead, and a first version then had no room for its flows.
That is the drain's doing, and is open.

## Details that running.md leaves out

These hold as of 0.7.0.

### A planned stop

| if | the stop |
|---|---|
| packets wait for a silent switch | gives them at least its first 5 s. They are then dropped and counted. |
