"""From a request to a build. All of this runs in workers."""
