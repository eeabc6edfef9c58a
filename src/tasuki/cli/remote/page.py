"""`tasuki page`: a link that signs a browser in."""

from typing import TYPE_CHECKING

import typer

from tasuki.cli.remote.deployments import PANEL
from tasuki.cli.remote.options import remote

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
@remote
def page(session: "Session") -> None:
    """Print a link to the web page. It signs one browser tab in as you, within ten minutes.

    Example:
      tasuki page
    """
    link = session.client.page_link()
    if session.as_json:
        session.say({"url": link}, link)
    else:
        typer.echo(link)  # A link that is wrapped cannot be opened.
