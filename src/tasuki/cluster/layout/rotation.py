"""Changes a running cluster's secrets and certificates, so that any two of its processes can always talk.

A machine takes three steps, each once all machines have taken the one before:

1. It accepts the new secrets besides the old.
2. It presents the new secrets.
3. It forgets the old secrets.

So no process is ever presented with a secret that it does not accept. The step is part of the machine's
blueprint, and a machine that crashes carries on from there.

No step waits for a machine that the operator has declared off. Whatever else holds a rotation up, such as a
store member that is down, does not keep the old operator's token alive: see `end_old_token`.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace

from tasuki.cluster.layout.blueprint import Blueprint, Secrets
from tasuki.errors import ConflictError

_UNFINISHED = "An earlier rotation has yet to end. `tasuki machines` shows how far it has come."
OF_ANOTHER_LAYOUT = (
    "That file has other machines too. Rotate the latest cluster file, once all machines have it."
)


def successor(blueprint: Blueprint, fresh: Secrets) -> Blueprint:
    """Return the blueprint that a rotation to these secrets ends with."""
    if blueprint.also_accepted:
        raise ConflictError(_UNFINISHED)
    return _showing(blueprint, replace(fresh, number=blueprint.secrets_number + 1))


def begin(blueprint: Blueprint, rotated: Blueprint) -> Blueprint:
    """Take the first step towards a cluster file's secrets, unless it has been taken."""
    if rotated.secrets().label in blueprint.labels():
        return blueprint
    if blueprint.also_accepted:
        raise ConflictError(_UNFINISHED)
    if rotated.id != blueprint.id or rotated.secrets_number != blueprint.secrets_number + 1:
        raise ConflictError("That file was not made by `tasuki cluster rotate` from the one in use.")
    if rotated.layout != blueprint.layout:
        raise ConflictError(OF_ANOTHER_LAYOUT)
    return replace(blueprint, also_accepted=rotated.secrets())


def advance(
    blueprint: Blueprint, reported: Mapping[str, Sequence[str]], off: Collection[str] = ()
) -> Blueprint:
    """Take the next step if all have taken the last. `reported` has each machine's `Blueprint.labels`."""
    shown, other = blueprint.secrets(), blueprint.also_accepted
    of_machines = [reported.get(machine) or [""] for machine in blueprint.machines if machine not in off]
    if other and other.number > shown.number and all(other.label in labels for labels in of_machines):
        return replace(_showing(blueprint, other), also_accepted=shown)
    if other and other.number < shown.number and all(labels[0] == shown.label for labels in of_machines):
        return replace(blueprint, also_accepted=None)
    return blueprint


def end_old_token(blueprint: Blueprint, known_to_all: Collection[str]) -> Blueprint:
    """Change over to the new operator's token ahead of the other secrets, if it is `known_to_all`.

    Those are the labels of the secrets that every running machine has. No link or store member needs the
    token, and a supervisor tries each that it has, so this takes no restart and no order among machines.
    """
    if (other := blueprint.also_accepted) is None:
        return blueprint
    new = max(blueprint.secrets(), other, key=lambda each: each.number)
    if new.label not in known_to_all:
        return blueprint
    token = new.operator_token
    return replace(blueprint, operator_token=token, also_accepted=replace(other, operator_token=token))


def follow_stored_token(blueprint: Blueprint, oldest_token: int) -> Blueprint:
    """Drop the old operator's token if the store says that it has ended, as it may have in an absence."""
    both = filter(None, (blueprint.secrets(), blueprint.also_accepted))
    return end_old_token(blueprint, [each.label for each in both if each.number == oldest_token])


def with_a_token_after(blueprint: Blueprint, oldest_token: int, token: str) -> Blueprint:
    """Give one machine a token that outranks the store's oldest. Any rotation that is under way goes on."""
    if (lead := oldest_token + 1 - max(blueprint.keys().token_numbers)) <= 0:
        return blueprint

    def renewed(old: Secrets) -> Secrets:
        return replace(old, number=old.number + lead, operator_token=token)

    other = blueprint.also_accepted
    return replace(_showing(blueprint, renewed(blueprint.secrets())), also_accepted=other and renewed(other))


def resumed(from_file: Blueprint, last: Blueprint) -> Blueprint:
    """Return what a machine starts with, given a cluster file and the blueprint that it last ran.

    A folder may be from several rotations ago. It then accepts the file's secrets, and changes to them if the
    other machines have them. If none has, the file was the wrong one, and the next start forgets it.
    """
    other = last.also_accepted
    if from_file.secrets_number > last.secrets_number + 1:
        other = from_file.secrets()
    elif other and other.number > last.secrets_number + 1:
        other = None
    elif other and other.number < last.secrets_number < from_file.secrets_number:
        other = None  # The folder is from the last step of the rotation before the file's.
    kept = replace(_showing(from_file, last.secrets()), also_accepted=other)
    return begin(kept, from_file) if from_file.secrets_number > last.secrets_number else kept


def _showing(blueprint: Blueprint, secrets: Secrets) -> Blueprint:
    return replace(
        blueprint,
        inherited_id=blueprint.id,
        secrets_number=secrets.number,
        operator_token=secrets.operator_token,
        secret=secrets.secret,
        authority=secrets.authority,
        machines=secrets.machines,
        store_authority=secrets.store_authority,
    )
