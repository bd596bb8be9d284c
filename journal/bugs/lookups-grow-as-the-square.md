# Two lookups grew as the square

State: fixed, but for the three cases at the end. X35.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** 12,000 folders under `(viewer + parent->view + child->view) - banned` took 13 s, and the subjects of 20,000 nested groups with a ban in each took 296 s.

**Cause.** Each result took a whole check, and each check could pass through all the folders or groups.

**Fix.** LookupResources checks only the remainder of a permission, given the operand by which it came. LookupSubjects works upward from the leaves that name a subject, and knows beforehand which leaves suffice for one that no ban names. What either leaves unknown still takes the whole check. journal/lookups.md has the ways that were not taken.

**Cost.** About 450 lines that decide without the check engine, and so must agree with it. `TestTangledLookupsAgreeWithTheReference` compares them with the reference, and passed once with 12,000 seeds.

**Test.** `TestTangledLookupsTakeNoCheckForEachResult` and `TestAMemberThatNoBanNamesIsNotFollowedThroughEachLevel` fail without the fix. On one node, through HTTP, both lookups now take under a second, whether the nest is a tree or a single chain.

**Later pages.** A page of LookupResources at a later snapshot than the first could not use what the walk knew, and checked each folder in full. It now [retraces the walk's paths](../lookups.md#retracing-a-later-page). `TestALaterPageOfATangledLookupTakesNoCheckForEachResult` failed before. `TestALaterPageDownAChainWorksInProportionToItsLength` adds chains, groups, moves and bans, and `TestRetracedPagesAgreeWithTheReference` compares each path with the reference.

**Still open.** A result takes a whole check if its subject is under a condition that lacks context, if its page follows a change of schema, or if a folder above it has been revoked since the first page. The last two stop at what the page has already decided, so only a schema that also inherits upwards makes them long.
