"""Marks a test of a row of docs/reference/known-issues.md, so that only that issue is expected to fail."""

import pytest


class KnownIssueError(Exception):
    """The issue has shown. A failed `assert`, as in the test's set-up, still fails the test."""


def known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


def expect_once_mended(holds: bool) -> None:
    if not holds:
        raise KnownIssueError
