# A node added by `pemba join` ignored the cluster's history, log_tail and dead_after

State: fixed. X113.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** In a cluster with `history: 7d`, a node that was added by the documented command refused a snapshot of 25 hours ago. As its region's controller it would have trimmed the log, and replaced nodes, by the defaults.

**Cause.** The three settings came only from a process's own config file, and the seed did not pass them on.

**Fix.** The seed's introduction has them, and is kept for starts without the seed. A config file given to `join` still wins. A node that joined earlier gets them at its next start, if its seed answers and has been upgraded.

**Cost.** None. A change to the settings reaches a joined node when it is restarted after its seed.

**Test.** `TestANodeThatJoinsTakesTheClustersSettings`. It uses what the fix added, so it cannot be built without it.

The script passes.
