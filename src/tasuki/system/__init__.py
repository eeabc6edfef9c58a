"""What a process needs of its machine: cores, files, clocks and logs."""
