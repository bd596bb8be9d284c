# Edits of the skeleton that held up the log

An import reaches the skeleton as edits, of ten words each. A page had room for about six, so it was copied again and again, under the lock that the log needs.
Five seconds later the edits were folded, which for one group of 500,000 subgroups meant sorting them all under that lock.

| Change (75a1a73) | Why it is safe, or what it costs |
|---|---|
| Catching up takes no lock | While the keeper is behind, the log only adds to its backlog |
| A fold puts a vertex's links together without the lock, and takes it for one vertex | Links at the oldest revision never change, and readers need no lock either. With the lock held for some 200 vertices at a time, the longest wait was 12 to 16 ms |
| A copied page gets 256 spare words, or as many as its edits take, and a filled one none | More memory while an import is unfolded: 50 MB against 40 below |
| Folding copies a page once a quarter of it is folded edits | A single link needs no words, so such pages never filled, and kept their garbage for good |

One keeper, an import of 600,000 links, and an empty record every 2 ms. Single runs on a shared machine.

| Import | | CPU to catch up | The log's longest wait | Bytes once folded |
|---|---|---|---|---|
| Subgroups of one group | Before | 2.8 s | 189 ms | 79 MB |
| | After | 0.5 s | 4 ms | 31 MB |
| Folders' parents and grants | Before | 1.6 s | 13 ms | 24 MB |
| | After | 0.7 s | 2 ms | 21 MB |

No tighter form of entries or labels was tried.
