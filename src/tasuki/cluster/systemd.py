"""The systemd unit for `tasuki up`."""

import json
from collections.abc import Sequence

_UNIT = """\
[Unit]
Description=Tasuki: this machine's switches and control plane
Wants=network-online.target
# Programs' timestamps start from the time of day.
After=network-online.target time-sync.target
# A machine that has been removed, or cannot work with the others, is not started for ever.
StartLimitIntervalSec=300
StartLimitBurst=10

[Service]
Type=exec
User={user}
ExecStart={command}
Restart=on-failure
RestartSec=2
# Only the supervisor gets SIGTERM. On one machine it first saves every register and counter.
KillMode=mixed
TimeoutStopSec=15min
# The supervisor restarts a process that the kernel has killed for memory. The others must not end with it.
OOMPolicy=continue
# Lets the control plane go before the switches when cores are short.
LimitNICE=-19
# Every switch is a process, with threads, and a socket for each link.
TasksMax=infinity
LimitNOFILE=524288
NoNewPrivileges=yes

[Install]
WantedBy=multi-user.target
"""


def unit_text(command: Sequence[str], user: str) -> str:
    return _UNIT.format(user=user, command=" ".join(map(_quoted, command)))


def _quoted(word: str) -> str:
    """systemd takes C's escapes in double quotes, and expands `%` and `$` even there."""
    return json.dumps(word, ensure_ascii=False).replace("%", "%%").replace("$", "$$")
