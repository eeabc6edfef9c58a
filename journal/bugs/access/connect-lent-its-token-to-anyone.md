# `tasuki connect` lent its token to any user of the machine

**How it showed.** Whoever reached its port read and wrote the deployment with its owner's token.

**Cause.** It has no authentication, so that a controller written for `simple_switch_grpc` needs no change.

**Fix.** It asks the kernel whose socket each connection comes from, and serves only its own user and root. `--allow-user` and `--allow-from` name others.
A peer whose user is unknown is refused unless its network is named. A password or a Unix socket would have needed a change in every controller.

**Test.** `tests/wire/test_connect.py`.

**Cost.** A controller of another user, in a container, on another machine or not on Linux needs an option.

**Found by.** A model that wrote none of the code.
