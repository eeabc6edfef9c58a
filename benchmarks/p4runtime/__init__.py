"""Checks of a deployment as one P4Runtime switch, against p4lang's own switch, tests and controllers."""
