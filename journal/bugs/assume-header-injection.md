# An outside id with a comma added relationships to a header that was built as the manual showed

State: fixed in the manual, which is the only place where it can be. It is open for a sender that joins ids unchecked.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** A group named `x,admins` was joined into `Pemba-Assume`, and granted as `admins`.

**Cause.** The header has no quoting. The manual's example joined ids as they were, and its warning came a section later.

**Fix.** The example now builds the header with a function that refuses such ids, and a test runs that function as the page has it.

No node can mend this. The groups `x` and `admins` give the bytes `group:x,admins#member@user:ana`, which must allow. The one group `x,admins`, joined unchecked, gives the same bytes, which must not. So only the sender can tell them apart. The tester's script joins its ids unchecked, as the old example did, and so still fails. With its control, which refuses such ids as the example now does, it passes.

**Rejected.** A second syntax with quoting or a count. A sender that joins unchecked would go on using the first, which released programs rely on. No valid id needs quoting.

**Cost.** None.

**Test.** `TestTheManualsHeaderHoldsOnlyTheIDsThatItIsGiven` gives the manual's function every punctuation mark and kind of white space, in a group's id and a user's. Each must be refused, or arrive as it was. It fails on the old page.
`TestAHeaderThatJoinsOutsideIDsUncheckedGrantsNoMore` is expected to fail.
