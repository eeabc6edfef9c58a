"""python -m benchmarks.promises.doctor RECORD [CHECK ...]: shows that each check can fail.

For each check, a lie is planted in a copy of a real record, and the check must find a breach that it did
not find before. The record should come from a run with the default phases.
"""

import copy
import sys
from pathlib import Path

from .lies import LIES
from .lies.planting import Lie, NothingToDoctorError
from .record import Record, read_record
from .verdicts import PROMISES, TARGETS, Check
from .verdicts.evidence import Evidence


def exposed(check: Check, lie: Lie, true: Record, known: set[str]) -> list[str]:
    """Return the breaches that the check finds only once the lie is planted."""
    doctored = copy.deepcopy(true)
    doctored = lie(doctored) or doctored
    found = sorted(set(check(Evidence(doctored)).breaches) - known)
    return [breach for breach in found if all(clue["text"] in breach for clue in doctored.notes["clue"])]


def main(folder: Path, only: list[str]) -> int:
    true, unproven = read_record(folder), 0
    honest = Evidence(true)
    for check in (check for check in PROMISES + TARGETS if not only or check.__name__ in only):
        name, known = check.__name__, set(check(honest).breaches)
        for lie in LIES[name]:
            try:
                found = exposed(check, lie, true, known)
            except NothingToDoctorError as lack:
                print(f"{name:32}THE LIE CANNOT BE TOLD: {lack}")
                unproven += 1
                continue
            print(f"{name:32}{found[0][:110] if found else 'THE LIE WENT UNNOTICED'}")
            unproven += not found
    return 1 if unproven else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
