# A large import over HTTP that was refused got a reset, and no status

State: fixed.

**Found by** an independent tester (a model), as a lead: 12 of 40 large imports at once were reset.

**How it showed.** Python's `urllib` sent 60 MB whose first row was bad, and got `Connection reset by peer` 41 times of 41. curl got the cause. A reset does not say whether the import was made.

**Cause.** The node answered, and closed the connection with the rest of the body unread. It read past a refusal only for overload, and then only 16 MiB. Many clients look at no response until they have sent everything.

**Fix.** The refusal is sent at once, with its length. The node then gives back the call's memory, and reads past the rest. The proxy had the same fault, and shares the fix.
A second tester (a model) found two refusals that it had missed: a query parameter, and a proxy with no node. Such a proxy cannot judge a key, so it now reads past for any.

**Considered.** To read the rest first would make a client that does look, as curl does, send gigabytes for nothing.

**Cost.** The connection lasts until the client has sent all, closes, or stalls for 30 s, and is not used again. A caller with no valid key is still not read, and may see a reset.

**Tests.** `TestARefusedImportGetsItsStatusWhetherOrNotItsClientSendsItAll` and `TestOnlyACallerWithAKeyMaySendAllOfARefusedImport` fail without the fix.
