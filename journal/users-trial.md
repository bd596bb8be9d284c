# A platform team's trial, repeated from the manual

A trial of 179c1c54 gave no wrong answer, but found eleven needs unmet. Eight features were built for them. An independent tester (a model) then repeated the trial on 0e4d932a, from the manual and `--help`, without reading any Go code.

It ran three zones with TLS, as three voters and six nodes on four shared cores, with a proxy, 212,304 relationships and a Node backend. The first trial had 1.3 million. Figures are from single runs, and none judges latency.

## The one wrong answer

About 1% of the new stores of `pemba serve-testing` denied a seeded grant, if their first check had no consistency. The denial named an early snapshot, so the store seems to be handed out before its node has applied the seed. It [has been fixed](bugs/test-store-answers-before-its-seed.md).

| Calls | Wrong |
|---|---|
| The first check, with 200 stores asked for at once | 10 of 1,000 |
| The same, 8 at once | 5 of 600 |
| The same, one at a time | 0 of 400 |
| A fully consistent first check, 200 at once | 0 of 1,000 |
| The first check of a store that had been stopped for being idle | 0 of 600 |

## The loss of the leader's zone

Three backends wrote and checked for 32 s, through a node and two proxies. The leader's voter and both of its nodes were killed, and started again 20 s later. One proxy listed a node of that zone first.
None of 7,712 writes and 32,799 checks failed after the package's own retries, and every answer matched the backend's model. The streams of both proxies ended with an error, and were opened again.

## The needs

Each of the eight features was used through a node and through the proxy, with TLS, except where the row says otherwise.

| Need | Met | What happened |
|---|---|---|
| Record who asked | Yes | Checks, lookups and errors were logged, with no secret. The kill left a gap line, and `pemba explain` repeated past checks. Filters and the bucket were tried only at a node |
| No human at night | In part | With one zone dead for 5 s, a second voter was killed and restarted, and writes resumed by themselves. A reboot or a new pod at that moment still needs an operator, by the manual |
| Each team deploys its own schema | Yes | Twenty concurrent deploys all survived. A stale conditional write, a foreign definition and a change to another team's permission were refused |
| Kubernetes and autoscaling | In part | An unlisted node and `join` without `--cell` each became a replica, and both left cleanly. The chart was not tried, and no pod has ever run |
| Workload identity | Yes | Hashed secrets and OIDC tokens worked, through a rotation, a withdrawn signing key, and a node's restart while the issuer was down. An expired token ended its stream |
| Prove an erasure | Yes | With a history of one minute, it was confirmed after 9 min 22 s, despite the kill. `grep` found the ids on all nine disks before, and on none after. An erasure that would lift a ban was refused |
| Learn that access has changed | Yes | With 50,000 watched checks, a nested revocation, a move, an expiry, an import and a new schema each changed the expected number of answers |
| Isolated stores for tests | Not until the fault above is fixed | The stores were isolated. One proxy serves only one store, as the manual says |
| "Who was allowed last Tuesday?" | Yes, within the history | `token --at` gave denied, allowed and denied around a grant that lasted 3 s |
| Backups in a bucket, encrypted | Yes | A continuous backup to SeaweedFS survived the zone's loss and its own kill. Its restore had the same schema and rows as the original. The restore went to a node, as the manual requires |
| Node.js | Yes | The packed package compiled under strict TypeScript, and accepted the certificate that the manual makes |

Tenants with their own schemas, and OpenFGA's SDKs, were not attempted.

## What still hinders

- `pemba schema plan` for one added role, which had no relationships yet, took 52 s and 162 s of CPU. It stopped at a sample, and said that the rest may differ. The first trial had the same complaint.
- A type named `ci/job` is refused with "use 3 to 64 lower-case letters", which does not say that the prefix alone is too short.
- A watcher must be made again each time its OIDC token expires, even if `keyFile` has a newer token.
- A proxy that listed three zones sent some calls under a new OIDC token to another zone than its first. The cause was not looked into.

No sentence of the manual stopped the trial. Four things were added to it: `grep -h` for a log of several files, the lines that `pemba explain` skips, the end of a watch at a token's expiry, and the shortest prefix.
