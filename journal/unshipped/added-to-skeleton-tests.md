# Additions to journal/skeleton-tests.md


## Tracks, subjects and batches

Thirteen bugs were planted, one at a time. The package's own tests caught all. The seven marked here were also given to `TestSkeletonSeeds`, with its four seeds.

| Bug | First test to fail | Simulation |
|---|---|---|
| Edits are folded past a read that is under way | `TestSubjectsComeAndGoWithTheRoomForThem` | |
| An import's read leaves older snapshots readable | The same | |
| What is not made of an import is never read | The same | Caught |
| A removal is skipped on a track that is not whole | `TestRandomCasesMatchTheReference` | |
| An earlier edit beats an import's row | The same | |
| An import's edges are not flooded | The same | |
| A false condition proves its goal | The same | |
| An exclusion is taken for empty despite its links | The same | Caught |
| A meeting ends with groups left beside the climb | The same | Caught |
| A track counts as whole while it is read | `TestAChangeOfSchemaCostsOnlyTheMembersThatItAdds` | Caught |
| A negated goal proves its parent though it was proven | `TestBatchesInARandomMeshMatchTheReference` | Caught |
| A membership's removal is lost | The same | Caught |
| A record that a read wrote lacks its bit for "has links" | `TestConditionsInAMeshCostAboutOneWalk` | **Missed**, probably because its groups are all edited soon after any read |
