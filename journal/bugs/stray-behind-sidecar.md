# Behind sidecars, the proxy still moved to an unrelated cluster

State: fixed. It is what [another fix](proxy-moves-back-behind-balancer.md) first left.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** Two machines each ran `pemba serve` on one loopback port, and the proxy reached them through a balancer on that same port. When the live one restarted, the proxy moved to the other, which acknowledged a revocation.

**Cause.** A cluster with the old one's address, reached at that address, was taken to have displaced it. But an address names a machine only within one network.

**Fix.** That exception is gone.

**Cost.** After `pemba serve` or `pemba local` is wiped, running Go clients and proxies must be restarted. Their errors say so.

**Test.** `TestAGroupDoesNotFollowAnUnrelatedClusterWithTheAddressOfItsOwn` fails without the fix.
