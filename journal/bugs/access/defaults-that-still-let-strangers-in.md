# Defaults that still let strangers in

All three are open, and no fix has been tried. They were found by a model that wrote none of the code.

| what shows | cause | what a fix needs | test |
|---|---|---|---|
| A machine that is down keeps the old operator's token alive. | Each step of a rotation waits for every machine, and supervisors report with that token. | Steps that leave out a machine which has been given up, and a way back in for that machine. | `tests/cluster/test_rotation.py` |
| A link that was opened with a stolen secret outlasts the rotation. | The secret is checked only in the handshake. | A new proof inside each open link. Closing the links would drop packets. | none |
