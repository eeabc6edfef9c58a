"""Searches one case of the model of a ride-out, and prints the steps to any violation."""

import argparse
import gc
import sys

from tests.model.rideout.state import Planted
from tests.model.rideout.world import FAILURES, RideOut
from tests.model.search import search, walk


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.model.rideout", description=__doc__)
    parser.add_argument("routes", help="such as 'i>a,b a>o b>o': each entry with its hops")
    parser.add_argument("outages", help="such as 'ab': the switches that are to be reprogrammed")
    for bound, default in {"packets": 2, "withdrawals": 0, "failures": 0}.items():
        parser.add_argument(f"--{bound}", type=int, default=default, help=f"at most so many ({default})")
    parser.add_argument("--kinds", nargs="+", choices=FAILURES, default=FAILURES, help="only such failures")
    parser.add_argument("--commit", action="store_true", help="a later generation may be committed")
    parser.add_argument(
        "--unchecked", dest="checks_paths", action="store_false", help="the leader checks no path"
    )
    parser.add_argument("--planted", type=Planted.__getitem__, choices=list(Planted), metavar="FAULT")
    parser.add_argument("--walks", type=int, help="take so many random walks, and do not visit every state")
    options = vars(parser.parse_args())
    walks = options.pop("walks")
    gc.disable()  # A search frees nothing, and collections would take most of its time.
    model = RideOut(**options)
    print(outcome := walk(model, range(walks), length=300) if walks else search(model))
    sys.exit(bool(outcome.violation))


if __name__ == "__main__":
    main()
