# One wrong bit made a voter forget its idempotency keys

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** One bit flipped in a voter's `keys/MANIFEST`, and the voter restarted. It was healthy, and a retry through its region was committed again and undid a revocation.

**Cause.** The index opened Pebble without the seal that the log and the stores have. Pebble took the damage for a torn write, and opened without its tables. The newest record of progress was in the journal, so the index called itself complete.

**Fix.** The index is sealed, so the voter discards a damaged one and copies another's. A journal without a manifest, which a kill during that discarding can leave, now counts as damage too.

**At the upgrade.** The first seal was made of whatever was found. Pebble reads its manifest only as it opens, so damage from any time since the last start would have taken effect at just that moment.
An index with no seal is now opened only if its manifest is whole records to its end. `TestADamagedManifestIsNotSealedAsFound` damages each byte, and failed before. A manifest that a power cut tore just before the upgrade counts as damaged too.

**What is left.** Nothing can show what an earlier release had lost already. Removing a stopped voter's folder `keys` has it copied again.

**Cost.** A few more syncs for each of the index's journals and manifests.

**Tests.** `TestDamageToAnyFileOfAVoterCostsNoKeyAndNoWrite` loses, cuts and flips each file of a voter. It and `TestNoPartOfAnIndexsFilesPassesForTheWhole` failed before the fix.
