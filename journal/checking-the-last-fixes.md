# The last checks of version 8

Three independent testers (models) tried 213abcee, and others then tried the fixes. Each find has its file in [bugs](bugs), or a paragraph in the file of the bug whose fix it broke.

| Part | Finds | What held |
|---|---|---|
| A record of the core under faults | A write applied twice; a lapsed voter that went by an old config file; copies of the schema that fill a disk; a full disk that passed for a cut | 113,000 writes and 68,000 keyed replays under 939 faults |
| The limits | A flood that left no check answered; deletions past the memory limit; three ways in which a watcher heard late | 3.4 million answers |
| Clients and tools | A confirmation that asked only once; a mistake in a `jwks` file; an ignored column's twin; a rollback of the chart; a stuck decision log; commands under a quota; a backup that was slow to give up | 215 restores, 21,102 writes from Node.js, 7,176 moves through PostgreSQL |
| The fixes of tools and watchers | Three regressions, and four ways round a fix | 28 cases of the decision log and the proxy's health |
| The fixes of the log | Three regressions from leases | 5,320 writes and imports under 224 faults |
| The fixes of the node | Deletions that refused each other; a mixed flood | 5.4 million checks of deep meshes across 50 restarts |
| The second fixes of tools | A token file of zero bytes | 17 forms of `--ignore-columns` |
| The second fix of deletions | Short rows that hid long ones; a Watch that a stopping proxy cancelled | 12,000 assertions on deletions, and 27,600 reads across merges |

Of the first sixteen finds, three are open: [the schema's copies](bugs/idle-voter-copies-schema.md), [the rollback](bugs/later-rollback-undoes-autoscaling.md), and [slightly costly watched checks](bugs/slightly-costly-checks-delay-revocation.md), whose fix we took out. Several others leave a remainder, which their files give. Of the fifteen later ones, [the mixed flood](bugs/mixed-flood-starves-checks.md) is open.

**What we learnt.** Eight of those fifteen were regressions, in fixes that had passed their own tests and the script of their bug. Most of those fixes refused or charged for a worst case, and so harmed an ordinary one that no test had. The testers found them by running the same plain load on the builds before and after.

The first tester's two rolling upgrades under the judge failed, and were not run again. One missed the time for recovery, on four cores that five other clusters shared. The other broke a promise before any process had been upgraded, as a known bug of version 7 does.

## The record after the last fixes

The last tester ran the judge on a crowded machine, with seeds that it had fixed beforehand. The builds lacked the fixes of [the proxy's Watch](bugs/stopping-proxy-cancels-waiting-watch.md) and of [a new leader's verdict](bugs/new-leader-leaves-write-in-doubt.md), and all but the last lacked the last try at a deletion's pages. No run had a loss or a wrong answer.

| Mode, and seed | Faults | Checks | Verdict |
|---|--:|--:|---|
| Default, 912001 | 43 | 60,477 | Passed |
| Restarts, 912004 | 31 | 89,586 | Failed: a paused proxy got SIGHUP from the tester's own shell. It passed when we ran it again, after the fix of the proxy |
| Tight, 912015 | 60 | 16,052 | Passed |
| Fast, 23 | 61 | 52,170 | Failed, for that Watch. Our run after its fix was ended by our own limit of 400 s, and has no verdict |
| A rolling upgrade, 912027 | 102 | 157,079 | Passed |
| A rolling upgrade, 912020 | 66 | 149,289 | No verdict: it ran out of time with 12 of 15 members upgraded |
| Default, 912037 | 36 | 74,337 | Passed |

## Leads that nobody followed

- A line for an OIDC issuer that is removed, and put back while the issuer is down, revives the keys that the node had saved.
- A signing key that is marked only for encryption by `key_ops` is accepted. A token that names a key is refused if its key has no name.
- A quota's debt survives the removal and return of its rate.
- A bare 404 from a bucket ends a continuous backup at once.
- A part of a shared import may commit after `pemba confirm-revoked`, through a node that has missed its offer.
- Repeated elections could starve a slow write that has a lease.
- A schema of the same size as the last skips the check of the nodes' memory.
