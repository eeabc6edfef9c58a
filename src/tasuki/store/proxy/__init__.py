"""etcd's client in a process of its own, the *proxy*, so that gRPC and TLS take none of the leader's thread.

The proxy decides nothing and keeps nothing. The fence, the heartbeat and the log stay with the caller, which
sees a `Store` like any other. A proxy that dies or stands still is replaced, and its calls end with
`UnavailableError`. That already means "the outcome is unknown, and a write may yet take effect", so whatever
a lost proxy still sends is a delayed duplicate, which `store/fence.py` makes harmless.

```
client      the caller's end: starts, watches and replaces the process
__main__    the process
messages    what passes between them
```
"""

from tasuki.store.proxy.client import ProxiedStore

__all__ = ["ProxiedStore"]
