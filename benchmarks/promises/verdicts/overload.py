"""The promise that what is sent beyond `demand` is dropped first, and under that reason."""

from ..overload import MODEST
from .evidence import Evidence, Finding


def excess_goes_first(seen: Evidence) -> Finding:
    """The modest deployment loses nothing. The greedy one gets its demand, and the rest is `over_demand`."""
    breaches, cases = [], 0
    for note in seen.record.notes["overload"]:
        lost, drops = note["sent"] - note["arrived"], {why: n for why, n in note["drops"].items() if n}
        which = f"{note['name']}, from {seen.record.when(note['at'])}: {lost} of {note['sent']} were lost"
        if note["arrived"] < note["rounds"]:
            breaches.append(f"{which}, some of them within its demand: {drops}")
        elif drops != ({"over_demand": lost} if lost else {}):
            breaches.append(f"{which}, and {drops} counted")
        cases += lost if note["name"] != MODEST else 0
    return Finding(cases, breaches)
