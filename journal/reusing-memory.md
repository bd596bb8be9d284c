# Reusing the skeleton's memory

## The problem

Half of the peak's slow checks waited for the node's garbage collector. A node made 21 to 26 MB of garbage a second, and the skeleton's slabs and hubs were a quarter of that.
Edits were appended to slabs that were dropped a few seconds later. Every fold appended a new copy of a record, and a sweep then went through every entry of the graph to move the live records out of the slabs that had become sparse.

Until now the collector was also the proof that no reader still held a slab. Whatever replaces that proof can allow the wrong user if it is wrong.

## Options

| Option | Verdict |
|---|---|
| Map the graph outside Go's heap, and free it by epochs | Not built. The collector never scanned slabs, which hold no pointers, and sweeping one costs one span, so nothing is gained there. A reader that was missed would crash or read another object's links, and the race detector sees only Go's heap. A pin that leaked would stop all freeing |
| Let the collector prove a slab unreachable, and reuse it from a finalizer | Not built. The proof is a collection, so collections would be no rarer |
| Reuse a slab once the oldest snapshot has passed its last use, and let readers validate afterwards | Not built. A slow reader would follow a chain of edits through overwritten words, and could loop or panic before it validates |
| Pins, and a pool of whole slabs for records too | Not built. A sweep frees a fifth of the graph at once while folds allocate steadily, so the pool would have to be that large, and the sweeps would stay |
| **Pins, free lists for records, and whole slabs for edits, all in Go's heap** | Built |

## What was built

`platform/reclaim` is epoch-based reclamation with two counters. A batch or a pass takes one pin, which is two atomic additions for up to 64 checks.
Outside the skeleton's package, links can be reached only through a `Reading`, which holds the pin.

- **Reuse may always decline.** A queue that slow readers have filled refuses further pieces, and those are left to the sweep and the collector as before. So a pass of 30 s, or a pin that is never released, costs garbage and nothing else.
- **Text is never reused.** The strings of a condition point into the slabs, and they outlive a pass, as in a trace. A record that holds text leaves no hole, and a slab that has had an edit with text goes to the collector. A workload with many conditions therefore still makes this garbage.
- **Records take holes of their size class.** Classes are exact up to 32 words, and then a sixteenth apart. A sweep is now needed only when the sizes of many records have changed, as after an import.
- **Hubs are made in pooled memory**, and their making takes turns with checks. It used to stop the only thread for its whole length.

A wrong guess: we expected the holes of a steady heap to stay under a fifth of it. In a test where all of 500 records change all the time, they were three quarters, since each class keeps the most that it has ever needed, growth included.
The heap does stop growing, and a real graph is nearly all records that never change.

## How it is tested

Builds with invariants poison whatever comes back from a queue. `TestNoReaderSeesMemoryThatIsFreedUnderIt` runs eight other tests while the writer frees and poisons each record, and the slab of its edits, between the loading of its entry and the reading of its links.
We took out each of the seven pins in turn (batches, passes, subjects' lists, folds, relabelling, saves and hubs), and that test failed each time. Every test of the keeper also fails if a pin is left.

## What it gained

[On quiet cores](holding-the-peak.md), holes alone save a node 3.7 MB of garbage a second, and no CPU.
