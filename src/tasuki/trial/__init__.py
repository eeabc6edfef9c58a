"""Tries a version on packets before it meets traffic. It runs the source program, unsplit, and does no I/O.

unsplit    a version's program and entries, and what they make of one packet
parting    the source line at which two versions part ways on a packet
testing    a deployment's `tests`
replaying  two versions on a sample of real packets
"""

from tasuki.trial.replaying import Sample, SampledPacket, Side, VersionSandbox, replay
from tasuki.trial.testing import FailedTest, failed_tests, refusal_for
from tasuki.trial.unsplit import Passes, Unsplit, changed_fields, copies_of

__all__ = [
    "FailedTest",
    "Passes",
    "Sample",
    "SampledPacket",
    "Side",
    "Unsplit",
    "VersionSandbox",
    "changed_fields",
    "copies_of",
    "failed_tests",
    "refusal_for",
    "replay",
]
