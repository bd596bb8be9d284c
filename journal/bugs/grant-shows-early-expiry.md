# Grants showed an expiry after which checks still allowed

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on sharing.

**How it showed.** A document reached a folder by an expiring way and by a lasting one with a condition. The folder's grant had a condition too, and was shown with the expiring way.

**Cause.** Only the best way to each place was kept, and one without a condition is better. That order does not survive a later condition.

**Fix.** The most lasting way is kept beside the best, and each grant chooses after adding its own terms.

**Cost.** A place whose two ways differ is visited for both.

**Test.** `TestAGrantThatIsConditionalAnywayComesByItsMostLastingWay` fails without the fix.
