# Closing the doors to a machine's other users

On one machine, everything listened on loopback and took that for privacy. The user `nobody` read every tenant's rules
from etcd and from the switches, deleted every deployment, and could take all of a switch's memory or descriptors.
The aim was to close that with nothing to configure, and with the API still plain HTTP.

## etcd

| option | why not, or why |
|---|---|
| etcd's passwords | They do not guard the peer port, which takes Raft messages from anyone. |
| Unix sockets in the state folder | No certificates. But a second way of addressing members, beside the one for several machines. |
| **Mutual TLS** | Several machines use it already. On one, nothing outlives `tasuki up`, so the certificate is made at each start and never expires in a folder. |

etcd keeps its peers' URLs in its own log, so an old folder cannot simply be started with new settings. To change the
scheme on the same port cuts each member off as it is changed, and a crash halfway leaves a mixture that no setting
describes. Each member gets a second port instead, and listens on both until all three have moved.

## P4Runtime

To demand the secret for reads is simplest, but a stock client cannot send one without TLS, and looking at a switch
with one is useful. The kernel knows whose socket is at the other end, and the user who runs the cluster can read the
secret anyway. So that user may read, and any other must show the secret before its message is read. The trap: a socket
that its owner has closed is reported as root's, so only an open one counts.

## Connections that have proved nothing

A shorter timeout only makes a stranger reconnect, and a plain cap lets it shut out the neighbours. So a newcomer always
gets in, and the user or address with most connections loses its oldest. With 40,000 connections aimed at two switches,
each kept 22 descriptors of its 20,000, and the tenant on them lost nothing.

A Unix socket with a full backlog refuses at once, and a dial that failed meant a dead link. A stranger could
have cut links that way, so such a dial now tries again.

## Who may send on a VNI

A check in the packet loop would cost every packet a look at its source. The BPF program that picks a tenant's socket
was at hand, and could have sent strangers to a socket of their own, with its own drop reason. But it runs once for a
whole train (`UDP_SEGMENT`), so a datagram with an open VNI would carry any others in behind it. A filter on each socket
runs for every datagram. What it drops, the kernel counts as overflow, so it cuts a datagram to nothing instead. The price
is that those are counted as `malformed`, under no deployment.

Loopback stays open because a UDP datagram does not carry its user, its socket may be closed before it can be looked up, and a filter by user needs `CAP_NET_ADMIN`.
Checked by a model that did not write it: **it holds only for a cluster without that right**, and only while hosts send plain UDP to a shared loopback. As root, a filter would end the bug.

## Tenants' documents

Four bodies of 63 MiB of `{}` took the leader to 6.5 GB. A cap on what the leader decodes stops that one, but not a
body of millions of keys. They are now parsed in a solver process, within the tenant's share, and the leader peaked at
528 MB under the same four. That is the bodies themselves, which it still holds: 8 of 64 MiB for each tenant at most.

## The state folder

`chmod 700` on whatever `--state` names is one line, but that may be a home or a project folder. So only Tasuki's own
entries are closed, and a umask covers what comes later.

## The protections in detail

Other users of the machine are kept out, with nothing to set up:

| | |
|---|---|
| the state folder | All that Tasuki keeps there is for its own user only, even in a folder that was there before. A folder that others could write to loses that right. One like `/tmp` is refused, and so is one where another user owns the folder or a file that Tasuki would use. |
| etcd | Mutual TLS, with a certificate in `tls/` that is made at each start. A folder from before that is moved to it as it starts. |
| P4Runtime, links, controllers | The cluster's secret. [Reads](../../docs/design/southbound.md) are also open to the cluster's own user. Connections that have proved nothing are bounded in number, in bytes and in time. |
| the API | A token. Past 2,048 connections, the user or address that has most loses its oldest. No other user can take its port while an orchestrator restarts. |
| what is sent to a port | Before a process or a command sends a secret, it asks the kernel who listens. That must be its own user, root, the state folder's owner, or the one named by `--api-user`. |
| VXLAN | Open to all of loopback, unless a tenant has [`senders`](../../docs/reference/api.md). Hosts in `--deliver-to` need no `senders` until there are two tenants. |
