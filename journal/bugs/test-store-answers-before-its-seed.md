# A test's store answered before it had its seed

**Found by** an independent tester (a model), from the manual alone. About one new store in a hundred of `pemba serve-testing` denied a seeded grant in its first check, if that had no token.

**Cause.** The store was handed out once the seed's writes were acknowledged. The log acknowledges a write before a node has applied it, and the test has no token of the seed to wait for.

**Fix.** The store is handed out once its node has applied all that the log has. The tester's script then had 1,000 right answers of 1,000, where it had 990. `TestAStoresFirstCheckSeesItsSeedWithoutAToken` asks 40 new stores at once.
