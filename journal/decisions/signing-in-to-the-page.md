# The page holds a session, and never a token

## The problem

The link that `tasuki up` printed left the operator's token in the browser's history. And an open page went on sending it to [whoever took a stopped cluster's port](../bugs/access/a-stopped-clusters-port-is-free.md).
Plain HTTP on loopback is promised to clients, so TLS was no way out.

## The choice

A command, which can ask the kernel who listens, gets a code that works once. The page trades it for a session: a keyed hash of the caller's token digest and of a name that is new at each start of the cluster.
It only reads. A stranger can have the port only after a stop, and what the page then sends is worthless from that stop on (`control/http/page_sessions.py`).

## Options that lost

None was built. They lost by argument.

| option | why not |
|---|---|
| Trade a typed token for a session. | The form may be open when the cluster stops, and the token then goes to the stranger. Users who are used to typing one would also type it into a stranger's page. |
| The server first proves itself to the page. | A cluster whose port is taken starts on another, and the stranger can pass the challenge on. |
| Prove the token without sending it, as SCRAM does. | It is cryptography of our own in two languages, and does nothing about a stranger's page. |
| Sessions in the leader's memory. | Every change of leader would sign everybody out. |
| Sessions that expire in seconds, and are renewed. | The stranger renews one too, if the cluster is back in time. |
| A cookie. | Cookies ignore ports, so every program on loopback would be sent it. |

## What it costs

Over plain HTTP a token can no longer be typed in. A stranger who has once served a page at that origin can leave a script there that reads a later session, though never a token.
