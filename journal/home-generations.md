# Homes' labels are made afresh, in generations

A label is the least hash that has spread to a group, and names its hierarchy's home. Labels only fell, and were never dropped. So [deleted groups filled the memory](bugs/deleted-groups-keep-labels.md), and [moves merged all homes](bugs/moved-groups-share-one-home.md). Only the last of these options was built.

| Option | Why not |
|---|---|
| Drop labels that no round has touched for a while | It needs no new message, but labels still never rise. A leaf is touched only by its peers' rounds, whose pace a node does not know |
| A distance with each label, as in a spanning tree | A label whose source has gone counts up to a bound first, and the bound must exceed the deepest hierarchy |
| A new labelling at fixed times of the log | All nodes agree without a message, but a cell must wait out the period, and an idle one pays as much |
| **Any node begins a generation, and the rest follow** | Chosen. One mechanism cures both faults |

The hash has no salt, so a hierarchy that has not changed keeps its home. Checks are referred by the old labels until the new have settled and been introduced.

A node begins a generation only if some label, or [some link](bugs/parted-groups-keep-one-home.md), has changed since the last. It waits 30 minutes, or 50 times what the last took. It waits only 15 s, or three times that, if its labels have grown by half or its halo does not fit. A hierarchy that really is too large would repeat that for ever, so the short pause doubles while the halo stays cut.

**Cost.** A node holds two sets of labels meanwhile, at 32 bytes a group, and the halo makes room. Each round scans the node's own links between groups. The cost on a large cell was not measured.

**Upgrades.** The generation is one more field of a request and a reply, which version 7 ignores. Its labels are taken in every generation, as are another cell's. So labels still spread in a mixed cell, but do not rise until all its nodes have been upgraded.
