# An hour of keyed writes and checks

## The problem

[A voter's open files](bugs/voter-open-files-rise.md) were seen to rise for 20 minutes, and no run had been long enough to tell a leak from a window that is still filling.

## The run

Five regions of two nodes ran for 60 minutes at 2f8aa27e, on a busy machine and with no faults. They took 321,008 writes with idempotency keys, and 963,004 checks with those writes' tokens. None was wrong, and none was refused.

| At the end | Resident memory | Open files | Files on disk |
|---|---|---|---|
| A voter | 316 MB | 79 | 34 |
| A node | 147 MB | 230 | 173 |

A node's goroutines stayed at 195. Its files were still rising, ever more slowly. They are [the history's](history-files.md), of which a day should have about 200.

## What it does not show

The run was shorter than the history and than the window of keys, so it never saw either level off. Their bounds are still arithmetic. It had about 90 writes a second, and no import, watch or flood.
