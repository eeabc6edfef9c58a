"""`tasuki prometheus`: a configuration that scrapes this cluster, with the alerts."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.cluster import PANEL, State

if TYPE_CHECKING:
    from tasuki.cluster.state import ClusterInfo

ALERTS = Path(__file__).with_name("alerts.yml")
"""A link to examples/monitoring. A wheel holds a copy in its place."""

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
def prometheus(folder: Annotated[Path, typer.Argument(help="The folder to write.")], state: State) -> None:
    """Write a Prometheus configuration that scrapes every orchestrator, with the alerts.

    It holds a token that may only read the metrics. Writing the same folder again replaces that token.

    Example:
      tasuki prometheus monitoring --state run
    """
    import contextlib
    import socket

    from tasuki import api
    from tasuki.client import Client
    from tasuki.cluster.state import StateFolder
    from tasuki.errors import NotFoundError
    from tasuki.values.digests import digest

    name = "prometheus-" + digest(socket.gethostname().encode() + bytes(folder.resolve()))[:8]
    with Client.from_state(state) as client:
        with contextlib.suppress(NotFoundError):
            client.remove_token(name)
        token = client.add_token(name, api.TokenRequest(role="metrics")).token
    write_configuration(folder, StateFolder(state).read_info(), token)
    typer.echo(f"Wrote {folder}. Run `prometheus --config.file {folder / 'prometheus.yml'}`.")


def write_configuration(folder: Path, cluster: "ClusterInfo", token: str) -> None:
    from urllib.parse import urlsplit

    import yaml

    from tasuki.cluster.state import shut_out_writers
    from tasuki.system.private_files import replace_file

    job = {
        "job_name": "tasuki",
        "scheme": urlsplit(cluster.api[0]).scheme,
        # Followers then answer for themselves, so the fabric's series come only from the leader.
        "params": {"local": ["true"]},
        "authorization": {"credentials_file": "token"},
        "static_configs": [{"targets": [urlsplit(url).netloc for url in cluster.api]}],
    }
    folder.mkdir(parents=True, exist_ok=True)
    shut_out_writers(folder)  # Whoever can change the configuration can have the token sent to them.
    if cluster.authority:
        job["tls_config"] = {"ca_file": "authority.pem"}
        replace_file(folder / "authority.pem", Path(cluster.authority).read_bytes())
    timing = {"scrape_interval": "5s", "evaluation_interval": "5s"}
    configuration = {"global": timing, "rule_files": [ALERTS.name], "scrape_configs": [job]}
    replace_file(folder / "prometheus.yml", yaml.safe_dump(configuration, sort_keys=False).encode())
    replace_file(folder / ALERTS.name, ALERTS.read_bytes())
    replace_file(folder / "token", token.encode())
