# An outside id with a comma added relationships to a header that was built as the manual showed

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** A group named `x,admins` was joined into `Pemba-Assume`, and granted as `admins`.

**Cause.** The header has no quoting. The manual's example joined ids as they were, and its warning came a section later.

**First fix.** The example built the header with a function that refuses such ids, and a test runs that function as the page has it.

No node can mend this. The groups `x` and `admins` give the bytes `group:x,admins#member@user:ana`, which must allow. The one group `x,admins`, joined unchecked, gives the same bytes, which must not. So only the sender can tell them apart. The tester's script joins its ids unchecked, as the old example did, and so still fails. With its control, which refuses such ids as the example now does, it passes.

**Fix.** That first fix left the default unsafe. A second syntax had been rejected because a careless sender would go on using the first, so the first is now refused by itself. In the new header, `Pemba-Assume-Base64`, each id is a `^` and its base64.

| Option | Why not |
|---|---|
| JSON, or percent-encoding | An ordinary id is its own encoding, so a sender that forgets to encode works until it is attacked |
| Base64 of the whole list | The sender still joins the ids first |
| A count beside the old header | It catches a comma, but not a user named `*` or `x#member` |
| Hexadecimal | 1,000 UUIDs take 73 KB, and headers may take 64 KiB. Base64 takes 50 KB |
| Base64 with no mark | Some plain ids pass for base64, so a ban on them would be missed. No valid id has a `^` |
| A new syntax in the old header | Nodes of version 6 would refuse it, so no request would work throughout a rolling upgrade |

Nodes of version 6 ignore the new header, and an ignored ban allows. So callers send both headers first. A node refuses the new one alone below format 6, and a pair that differs, as when one layer of an application has been changed and another adds a ban to the old header. The proxy and the Go client refuse an answer that does not confirm the relationships, which now covers AuthZEN too. A lookup's cursor still hashes the plain form, so it outlives the upgrade.

**Cost.** Programs that assume must be changed or built again before the upgrade. A list is a third longer. The Go client leaves the old header out when both would pass 56 KiB, so such a call is refused until the upgrade ends. A standard client that skips the step, and sends only the new header straight to a node of version 6, is answered without its relationships: no newer code sees that call.

**Test.** `TestAHeaderThatJoinsOutsideIDsUncheckedGrantsNoMore` was an expected failure. `TestTheManualsHeaderHoldsOnlyTheIDsThatItIsGiven` gives the manual's function every punctuation mark and kind of white space, in a group's id and a user's. Each must be refused, or arrive as it was. `TestUntilAnUpgradeEndsACallAssumesInBothHeaders` covers the upgrade.

The independent scripts that sent the old header now send both, with each id encoded before it is joined. The script for this bug also tries the old header alone, and the new one unencoded.
