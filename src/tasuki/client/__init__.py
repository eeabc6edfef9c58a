"""A typed client of the HTTP API, and the files that go into and come out of it.

```python
with Client.from_state(Path("run")) as client:
    name, body = files.read_deployment(Path("firewall.yaml"))
    client.wait_until_live(name, client.apply(name, body).version)
```
"""

from tasuki.client.client import Client

__all__ = ["Client"]
