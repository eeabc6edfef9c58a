# Rotating secrets without an outage

**The problem.** New secrets took a planned stop. A rolling restart does not solve it: two machines must talk while one has
restarted and the other has not, and a rack loses its packets while its endpoint restarts.

| option | for | against |
|---|---|---|
| Keep the authority's key, and only issue new certificates. | One pass, and clients change nothing. | The cluster file is on every machine, so a stolen one could certify for good. It does nothing for the token and the secret. |
| Send the new secrets through the leader. | One command. | Whoever has the old secrets is sent the new, and they would be in the store and its backups. |
| Three passes by hand, as etcd's guide has it. | No coordination. | Nine commands on three machines, and one out of turn cuts a machine off. |
| **The operator brings one file to each machine, and the machines take the three steps by themselves.** | Chosen. | A machine that is down holds it up. |

Supervisors already report to the leader each second, for upgrades. They now say which secrets they show and accept, and are told the
same of the others. The leader decides nothing and never sees a secret, only a label.

Nodes and controllers look at the files whenever they shake hands, which costs a `stat`. etcd reads its authorities once, and so
does the API's server. Those two are reported as outdated, and the upgrade's machinery restarts them one machine at a time.

**A wrong first design** counted steps: "go on once all are at step 1". An operator who runs `cluster rotate` on each machine, and not
once, has three different files, all at step 1. Each machine would then have shown what no other accepts. Labels are made from the
secret, so such machines wait for good, and `cluster use` refuses the second file in the first place.

## Details that access.md leaves out

These hold as of 0.7.0.

### New secrets and certificates

- When the old secret ends, so does every connection whose other end cannot prove the new one: a link within 20 s, and any other at its next message. The fabric's own links stay open, and lose no packet.
