# A local user was sent the operator's token

**How it showed.** The user `nobody` bound the API's port while an upgrade restarted the orchestrator. The supervisor's
next report brought it the operator's token.

**Cause.** On one machine the API is plain HTTP, and the supervisor, the commands and the relays sent their token to
whoever listened.

**Fix.** Two things. The supervisor holds a socket that is bound to the port and does not listen, so no other user can
take the port, and connections are still refused while the orchestrator is down. That also protects browsers and
Prometheus. And each of our own clients asks the kernel who holds the other end of a new connection, before it sends
anything (`wire/peers.py`). A challenge was not used, since an impostor could pass it on to another orchestrator.

**Test.** `tests/cluster/test_impostors.py`.

**Cost.** A tenant who is another user of the machine than the cluster's, and has no `--state`, must name that user with
`--api-user`, unless it is root. Programs other than ours are not protected while the whole cluster is stopped.

**Found by.** The independent review of security in 0.3.0.
