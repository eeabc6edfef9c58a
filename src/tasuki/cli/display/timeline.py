"""Events, and the audit trail."""

from collections.abc import Sequence

from tasuki import api
from tasuki.cli.display.words import Lines, counted, moment, plain, table

_COLOURS: dict[api.Severity, str] = {"info": "", "warning": "yellow", "error": "red"}


def audit(found: Sequence[api.Event]) -> Lines:
    rows = [(moment(event.at_s), event.author, event.deployment, event.message) for event in found]
    yield table(("WHEN", "WHO", "DEPLOYMENT", "WHAT"), rows) if rows else "Nothing has happened yet."


def events(found: Sequence[api.Event]) -> Lines:
    rows = [
        (
            moment(each.at_s),
            plain(each.severity, _COLOURS[each.severity]),
            each.kind,
            each.deployment,
            _what(each),
        )
        for each in found
    ]
    yield table(("WHEN", "SEVERITY", "KIND", "DEPLOYMENT", "WHAT"), rows) if rows else "No event matches."


def _what(event: api.Event) -> str:
    if event.first_at_s is None:
        return f"{event.message} (by {event.author})" if event.author else event.message
    where = f", on {counted(len(event.switches), 'switch', 'switches')}" if event.switches else ""
    return f"{event.message} (the last of {event.count:,} since {moment(event.first_at_s)}{where})"
