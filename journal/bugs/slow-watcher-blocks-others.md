# One slow watcher kept others from passing a large deletion

State: fixed. X103.

**Found by** an independent tester (a model), working on Watch.

**How it showed.** On a small node, a watcher that wanted none of 100,000 deleted rows was refused at each resume while another read them slowly.

**Cause.** Each watcher held, and was charged for, the whole decoded batch while it sent. That took the one overdraft of its kind.

**Fix.** A watcher keeps only the updates that it wants, encoded, and decodes one message at a time. It leaves the overdraft as soon as it fits its account.

**Cost.** Wanted updates are encoded and decoded once more.

**Test.** `TestASlowWatcherDoesNotKeepOthersFromALargeDeletion` fails without the fix. The script passes.
