"""Which earlier version a guard compares an edit with. It is the one that the guard would go back to."""

from collections.abc import Iterable

from tasuki.rollout.model.deployment_records import Version
from tasuki.rollout.model.guards import WatchedCounts


def sound_predecessors(kept: Iterable[Version], number: int) -> list[Version]:
    """List the earlier versions that have served and that no guard has undone, oldest first.

    A version that only adds a controller's settings counts if the version that it amends does.
    """
    sound: list[Version] = []
    is_sound = True
    for each in sorted(kept, key=lambda each: each.number):
        has_served = each.flipped_s is not None or each.live_s is not None
        is_sound = not each.is_rejected and (has_served or (each.amends and is_sound))
        if is_sound and each.number < number:
            sound.append(each)
    return sound


def baseline(kept: Iterable[Version], number: int) -> WatchedCounts | None:
    """Find the latest reading of the last sound predecessor, or of a version with the same content.

    An earlier guard may have taken it, as when the edit follows an undo that had not served yet.
    """
    kept = sorted((each for each in kept if each.number <= number), key=lambda each: each.number)
    sound, documents = sound_predecessors(kept, number), set[str]()
    for each in reversed(sound):
        documents.add(each.document)
        if not (each.amends or each.is_cosmetic):
            break
    alike = {None, *(each.number for each in sound if each.document in documents)}
    own, *earlier = (each.guard for each in reversed(kept) if each.guard)
    readings = (own.before, *(guard.before for guard in earlier if guard.undone_by_version))
    return next((each for each in readings if not sound or each.version in alike), None)
