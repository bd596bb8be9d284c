# A few checks through very wide groups take a node past its memory limit

State: open. Version 7 has it too. No fix has been tried, for want of time.

Found by an independent tester (a model), trying the [bounds on the skeleton's memory](../skeleton-upkeep.md).

**How it shows.** One group has 700,000 subgroups, and another is in 700,000 groups. With 32 checks at once between the two, a node reached 1,574 MiB against a limit of 962. If the links have expiries, 8 checks are enough.

**Cause, by reading.** A search is charged at its pauses, for what it has filled so far. `Bidirectional.Follow` then takes in a whole record in one step, and all the searches under way may take that step before any is refused. Links with a condition or an expiry are also decoded whole, into a scratch that `Reader.SizeBytes` does not count.

**Lead.** The search knows a record's weight before it follows it, so it can be charged for that first. It can read guarded links as they lie, as the skeleton's upkeep now does.

**Test.** `TestASearchOfWideGroupsIsChargedBeforeItTakesMuchMemory` is expected to fail. It shows the late charge, and not the scratch.
