# Removing a region left an import in only one

State: fixed.

**Found by** an independent tester (a model), working on membership.

**How it showed.** C was cut off during an import and still trailed the log. `pemba leave --region A` was accepted, and losing B then lost the import.

**Cause.** The leave asked only that most other regions held every slot at *some* revision.

**Fix.** The removal is proposed as of the revision that [enough of the other regions](../copies.md) have on disk. The log rejects it if an import or a trim has passed that revision, so one that races with the command is covered too. The node tries for 10 s, and then refuses.

**Cost.** A region cannot leave while large imports commit every second or two. A leader of de224f49 sees the race with an import, but not the one with a trim, which needs a `log_tail` of under a minute.

**Tests.** `TestARegionStaysWhileOneThatIsNeededTrailsAnImport` and `TestTheLogRejectsARemovalThatAnImportOrATrimHasOvertaken` fail without the fix.
