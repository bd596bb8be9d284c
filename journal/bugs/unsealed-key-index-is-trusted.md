# An index of idempotency keys that had no seal was trusted

State: fixed.

**Found by** an independent tester (a model), trying to break [the fix of a damaged index](damaged-key-index-forgets-keys.md).

**How it showed.** One bit flipped in a voter's `keys/MANIFEST`, and a retry later undid a revocation, under a clean status. Either the bit flipped while de224f49 ran, and an upgrade followed. Or the voter was killed while it removed the damaged folder, once the seal had gone.

**Cause.** A folder with no seal was sealed as it was found, and the damaged one was removed in place, file by file.

**Fix.** An index with no seal is opened only if its manifest is whole. A damaged one is renamed before any of its files is removed.

The tester also read that a voter went by its config file to decide whether there were others to copy from. One that removals had left alone so discarded the only index. It now goes by its log too, and stops with the advice for a lone voter.

**Considered.** Marking every unsealed index as incomplete would also mend a manifest that is cut exactly between two records. But each voter would copy up to 200 GB at its upgrade, and after a full stop no keyed write would pass meanwhile.

**Tests.** `TestADamagedManifestIsNotSealedAsFound`, `TestAKillWhileKeysAreDiscardedLeavesNoneOfTheirFiles` and `TestAVoterThatRemovalsHaveLeftAloneKeepsItsDamagedKeys` each fail without their part.
