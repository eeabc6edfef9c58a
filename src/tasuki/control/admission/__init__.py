"""From a request to an acknowledged version: compile, place, recheck, store."""

from tasuki.control.admission.edits import Admission, Caller, Proposal
from tasuki.control.admission.request import Request, read_request
from tasuki.control.admission.solvers import PlaceJob, Solvers
from tasuki.control.admission.upkeep import Upkeep

__all__ = ["Admission", "Caller", "PlaceJob", "Proposal", "Request", "Solvers", "Upkeep", "read_request"]
