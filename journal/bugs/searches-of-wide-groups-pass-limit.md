# A few checks through very wide groups take a node past its memory limit

State: fixed. Version 7 has it too.

Found by an independent tester (a model), trying the [bounds on the skeleton's memory](../skeleton-upkeep.md).

**How it shows.** One group has 700,000 subgroups, and another is in 700,000 groups. With 32 checks at once between the two, a node reached 1,574 MiB against a limit of 962. If the links have expiries, 8 checks are enough.

**Cause.** A search is charged at its pauses, for what it has filled so far. `Bidirectional.Follow` then takes in a whole record in one step, and all the searches under way may take that step before any is refused. Links with a condition or an expiry are also decoded whole, into a scratch that `Reader.SizeBytes` does not count.

**Fix.** A search asks its budget before it takes over 64 KiB at once: for a larger table of marks with the queues that go with it, for the links and edits that it decodes, and for its ways. A search that is refused marks nothing more, and its pass ends with the refusal.
A quick pass, which nobody charges, may take 2 MiB at once, and otherwise becomes a long one. Before, it could decode half a million guarded links.

Our first plan was to charge by a record's weight before following it. But a link may lead to several sets, or to none that is new. The table of marks is where every kind of search grows, so the charge is there.

**On a real process.** `pemba serve` with a limit of 962 MiB had two groups of 700,000 expiring nestings, and got 32 checks at once. Before, it peaked at 3,856 MiB. With the fix it stayed below the 648 MiB that its import had taken. Both answered one check and refused 31. Those are single runs.
Our first version refused that check even alone, which the node had answered before: it needed over the 160 MiB that a call may have. So a search from both ends now decodes a record that has no edits in pieces, and a large table of marks doubles, where it grew fourfold.

**Cost.** Searches that take under 64 KiB make no further call. Speed was not measured. A check that needs more than a node has for one call is now refused, where it might have found its answer in the same step.

**Test.** `TestASearchOfWideGroupsIsChargedBeforeItTakesMuchMemory` compares what a pass allocates with what it has been charged for, under each of a series of limits. Without the fix it allocates 11 to 15 MB, having been charged for 9 kB.
The expected failure of that name bounded the growth of the *charge* between two pauses, which a charge made beforehand also exceeds.
