# Limits that no design can avoid

Each of these was kept as a limit, and not listed as a bug, for the reason in the last column.
[The review that found them](../runs/a-fourth-review-of-changed-tests.md#limits) has each argument in full.
[The manual](../../docs/reference/limits.md#what-no-design-can-avoid) lists them without the reasons.

| when | what happens | why |
|---|---|---|
| An edit of JSON renumbers a member of an `enum` with values that no code names, or only a default action, or whose value is just the name of a `const`. | It is not refused, and rows and cells keep their numbers. Give the .p4 file. For keys and parameters a P4Info is enough. | p4c's JSON is then the same as if nothing had changed, or only a plain number had. [To refuse it would refuse those edits too](state-follows-its-types.md#sites-in-bare-json). |
| A machine that the operator has said is off is only cut off. | Packets between its own ports get an older version than `live_version`, and old entries, until a controller reaches it. | The machine sees the same as when the control plane is down, and must then go on serving. |
| A partition parts the copies of a segment that has meters and no register. | Both sides may run, each at the meter's full rate. | Neither side knows what the other spends. A lower rate would mark conforming packets red, and waiting would lose packets that have a path. Checked again by a model that did not write it, and it holds. |
| The process that a controller is connected to dies, be it an orchestrator or `tasuki connect`. | Packet-outs that it had not yet read are lost, and in no count. So are those that an orchestrator had read and not yet counted in the store, which it begins within 0.1 s. `count_gaps` rises if its stream had sent any before. `cpu_unread` can include packet-ins that it had just sent. | P4Runtime acknowledges neither, so no survivor knows what crossed the connection. No packet can arrive and be stored in one step, and to read it later only moves the loss into the socket. |
| A rack has [moved](../../docs/operating/machines.md#moving-switches-and-racks) and its old machine is gone, or its port was taken while the cluster was stopped. | Its VXLAN address changes. What hosts send to the old one is lost, and not counted. | No process of Tasuki gets those datagrams. A rack with ports moves only with `--allow-drops`, and `tasuki up` logs a port that has moved. |
| A cluster on one machine is stopped. | Another user can listen on its API's port, and be sent a token by Prometheus or `curl`. [Use TLS](../../docs/operating/running.md#one-machine) on a shared machine. | Only a running process holds a port, and over plain HTTP those programs send the token as soon as they connect. |
| A rotation is held up for 30 s, as by a machine that is down. | The old operator's token is refused before the rotation has ended. | A rotation may wait for ever, and a token that has leaked must end. |

## Details that limits.md leaves out

These hold as of 0.7.0.

### What no design can avoid

| when | what happens |
|---|---|
| The process that a controller is connected to dies, be it an orchestrator or `tasuki connect`. | Packet-outs that it had not yet read are lost, and in no count. So are those that an orchestrator had read and not yet counted in the store, which it begins within 0.1 s. `count_gaps` rises if its stream had sent any before. `cpu_unread` can include packet-ins that it had just sent. |
