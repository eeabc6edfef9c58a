"""The commands that are clients of the HTTP API. `cli.display` formats their output."""

import typer

from tasuki.cli.remote import (
    capacity,
    capturing,
    connect,
    deleting,
    deployments,
    entries,
    fabric,
    machines,
    page,
    programs,
    rollout,
    tenants,
    timeline,
    tokens,
)

app = typer.Typer()
app.add_typer(deployments.app)
app.add_typer(deleting.app)
app.add_typer(connect.app)
app.add_typer(page.app)
app.add_typer(rollout.app, name="rollout", rich_help_panel=deployments.PANEL)
app.add_typer(entries.app, name="entries", rich_help_panel=deployments.PANEL)
app.add_typer(programs.app)
app.add_typer(capturing.app)
app.add_typer(fabric.app)
app.add_typer(timeline.app)
app.add_typer(capacity.app)
app.add_typer(machines.app, name="machines", rich_help_panel=fabric.PANEL)
app.add_typer(tenants.app, name="tenant", rich_help_panel=fabric.PANEL)
app.add_typer(tokens.app, name="token", rich_help_panel=fabric.PANEL)

__all__ = ["app"]
