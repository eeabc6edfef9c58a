"""Searches one case of the model of terms, and prints the steps to any violation."""

import argparse
import sys

from tests.model.promises import LiveTerms, SafeTerms
from tests.model.search import search, walk
from tests.model.terms import Fault


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.model", description=__doc__)
    parser.add_argument(
        "generations", help="such as 'rs:abx > r:bcy s:aby': registers, owner, standby, arbiter"
    )
    for bound, default in {"packets": 2, "restarts": 0, "give-ups": 0, "rounds": 0}.items():
        parser.add_argument(f"--{bound}", type=int, default=default, help=f"at most so many ({default})")
    parser.add_argument("--failing", metavar="NODES", help="only these nodes and their links fail")
    parser.add_argument("--planted", type=Fault.__getitem__, choices=list(Fault), metavar="FAULT")
    parser.add_argument("--live", action="store_true", help="they must always serve again, with no leader")
    parser.add_argument("--walks", type=int, help="take so many random walks, and do not visit every state")
    options = vars(parser.parse_args())
    model_type, walks = LiveTerms if options.pop("live") else SafeTerms, options.pop("walks")
    model = model_type(**options)
    print(outcome := walk(model, range(walks)) if walks else search(model))
    sys.exit(bool(outcome.violation))


if __name__ == "__main__":
    main()
