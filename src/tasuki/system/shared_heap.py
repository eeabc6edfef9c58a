"""Lets forked processes share again the pages of their parent that they have only passed through.

Python counts each use of an object inside the object. So a child that runs a function once keeps its own
copy of the pages of that function, its code and its names, of which only the counts ever changed.

As a script, this file runs the module that it is given, with its small objects in a heap of their own.
`seal` writes that heap to a file in memory, and maps the file copy-on-write in its place. Later objects go
elsewhere. `share_again` drops each copy of a page that differs from the file only in *expendable* words.

No program can tell, because:

- An object's count is expendable only if `seal` has raised it so far that the object is never freed.
- The other expendable words are what the interpreter has learnt about how to run a function faster. Each
  function's code lies within one page, so it goes back as a whole, to a state that the interpreter checks
  before it relies on it.
- Only a thread that holds the interpreter's lock writes to the heap, and `share_again` keeps that lock.

See journal/decisions/sharing-pages-again.md.
"""

import gc
import sys

from tasuki.system import _shared_heap


def seal() -> None:
    """End the filling of the heap. No object that exists now is ever freed. Call it with one thread running.

    It does nothing if the heap is sealed, or if this process has none.
    """
    if not _shared_heap.is_open():
        return
    gc.unfreeze()
    gc.collect()  # This also empties the interpreter's lists of spare objects, which children would fill.
    tracked = gc.get_objects()
    for each in tracked:
        if isinstance(each, type):
            hasattr(each, "")  # A class is given a number at its first look-up, which each child would write.
    _shared_heap.seal(tracked)
    del tracked
    gc.freeze()
    share_again()


def share_again() -> int:
    """Return how many bytes of memory this has given back. It takes 2 ms, and 2 ms more for each MB."""
    return _shared_heap.share_again()


if __name__ == "__main__":
    _shared_heap.begin()
    import runpy  # Only now, so that the modules which it imports are in the heap too.

    del sys.argv[0]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
