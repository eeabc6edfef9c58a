"""The leader's part in keeping registers whole. The nodes' part is in `forwarding/machine/registers/`.

`keeping`       the rules, and which earlier holders must keep their cells. Read it first.
`quorums`       which members have a register's latest writes
`handovers`     whether new routes can give each owner its cells
`standbys`      room for standbys and arbiters
`stored_cells`  cells that the store keeps in place of a standby
`stakes`        what would be lost if silent switches were given up
"""
