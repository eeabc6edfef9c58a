"""What creeps over a long run of edits, drains and failures, found in minutes and with no cluster."""
