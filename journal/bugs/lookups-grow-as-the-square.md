# Two lookups grew as the square

State: partly fixed. X35.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** 12,000 folders under `(viewer + parent->view + child->view) - banned` took 13 s, and the subjects of 20,000 nested groups with a ban in each took 296 s.

**Cause.** Each result took a whole check, and each check could pass through all the folders or groups.

**Fix.** LookupResources checks only the remainder of a permission, given the operand by which it came. LookupSubjects works upward from the leaves that name a subject, and knows beforehand which leaves suffice for one that no ban names. What either leaves unknown still takes the whole check. journal/lookups.md has the ways that were not taken.

**Cost.** About 450 lines that decide without the check engine, and so must agree with it. `TestTangledLookupsAgreeWithTheReference` compares them with the reference, and passed once with 12,000 seeds.

**Test.** `TestTangledLookupsTakeNoCheckForEachResult` and `TestAMemberThatNoBanNamesIsNotFollowedThroughEachLevel` fail without the fix. On one node, through HTTP, both lookups now take under a second, whether the nest is a tree or a single chain.

**Still open.** A page of LookupResources at a later snapshot than the first cannot use what the walk knew, and checks each folder in full. `TestALaterPageOfATangledLookupTakesNoCheckForEachResult` is expected to fail. A subject under a condition also still takes a whole check.
