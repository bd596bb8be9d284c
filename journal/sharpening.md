# Costly searches pay for new labels

## The problem

Labels let a denial between two hierarchies end at once. They were computed afresh only for the whole graph, once floods had raised a sixteenth of them.
So a dense hierarchy of a few thousand groups that arrived edge by edge, in a graph of a million, [kept useless labels for good](bugs/read-import-blurs-labels.md).

## Options

| Option | Verdict |
|---|---|
| Relabel the whole graph at less wear | Not built. Its cost follows the graph, and most wear costs no check anything |
| Count wear for each connected part | Not built. The writer does not know the parts. Cutting the edge between two hierarchies raises no label, so it would not count |
| Merge origins in place of flooding them | Not built. It would mend neither levels nor cuts |
| **A costly meeting pays towards relabelling the part that it crossed** | Built |

A meeting of 256 marks or more adds them to one account, and leaves its two ends there. An attempt may reach one group for each 256 marks, and begins at the lower end, since floods run downward.
It is made beside the log, like a whole relabelling, and edges that come meanwhile are flooded afterwards. New labels are installed only if they tell the two ends apart, or a sixteenth of them differ.
Otherwise, or if the part is too large, the next attempt costs twice as much, up to 65,536 groups. Attempts on a larger part count as wear, so they pay for the whole graph.

By arithmetic, a hierarchy of 6,000 groups is mended after about 3.7 million marks, which is under a tenth of a second of searching.

## What is left

Blur that keeps every meeting under 256 marks is still mended only with the whole graph.
An attempt waits for any other relabelling to end. Where searches are long by nature, as in `mesh-tangled`, attempts take about 2% as long as evaluation, and a few more checks need a pass because labels changed under them.

Labels do not seem to wear under `deep`. After six minutes of its re-nesting at 40 million tuples, its traffic cost 1.09 times plain traffic, against 1.13 at the start. That is one run on a busy machine.
