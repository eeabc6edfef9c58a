"""Events of schema 7, which did not record the tenant that may see them."""

from tasuki.control.persistence.steps_to_6 import Tables


def give_events_tenants(tables: Tables) -> None:
    """Give each tenant the events that it could see: those in its name, from the time when it was added."""
    for event in tables["events"].values():
        prefix, dot, _ = (event.get("deployment") or "").partition(".")
        for name in (prefix if dot else "", (event.get("author") or "").partition("/")[0]):
            if (tenant := tables["tenants"].get(name)) and event["at_s"] >= tenant["created_s"]:
                event["tenant"] = f"{name} {tenant['created_s']}"
