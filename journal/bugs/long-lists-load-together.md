# A node with a few very long lists nearly passed its memory limit at each start

State: fixed.

Found by an independent tester (a model), working on memory.

**How it showed.** Eight service accounts each had 2,600 grants with 24 KB contexts, so a list of 62 MB. An idle node with a limit of 1 GiB and `--memory 400MiB` peaked at 905 to 1,035 MiB at every start.

**Cause.** A starting node loads two tables for each thread at once. Each made its long list in buffers that grew by steps, and nothing was charged for those. Meanwhile the skeleton began to read subjects that could not fit, since its estimate gave a membership 5 bytes whatever its context held.

**Fix.** A table with a list of over 1 MiB waits for room to be loaded, and its buffers are made at their full size. That room is apart from the merges', so a start waits for no merge. The census of subjects counts their payloads. In a wide cell it counts the longest list only once.

Three starts then peaked at 529 to 550 MiB, against 991 to 1,005 before. With four such accounts the subjects are still tried, and the peaks were 529 to 604 MiB.

**Cost.** Tables with very long lists are loaded one at a time, so such a start may be slower. That was not measured.

**Test.** `TestALongListIsLoadedOnlyOnceThereIsRoom` fails without the wait. `TestACensusCountsSubjectsPayloads` covers the census.
