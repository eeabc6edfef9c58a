# The store also stands in where both holders share a domain or a machine

> **Superseded in part.** [A rack outside the domain or machine](../bugs/registers/one-crash-undid-writes-where-no-standby-had-room.md) is now preferred.

## The problem

`python -m tests.simulator --registers --replay 8201516` at 080224d3. The leader lost three switches, and another was draining. The only standby left for two registers was in their owner's domain.
The earlier holders were let go, as both new ones had the cells. Half a second later that domain was killed, and both registers began again from zero.
The loss was reported. But an owner with no standby at all would have lost only its last second, since the store stands in for it.

## Options

| option | outcome |
|---|---|
| Keep the earlier holders while the new ones share a risk | Not built. A drain would never end on a fabric with no room elsewhere, and their cells grow older all the time. |
| Take no standby in the owner's domain | Not built. One switch's crash, which is far likelier, would then lose writes. |
| Store the cells whenever one failure could take every holder | Chosen. `custody.is_exposed` replaces three separate tests for a lone owner. The seed passes. |

It costs such a register a save about once a second, and its earlier holders wait for the first. Writes since the last save are still lost with the domain, and reported.
