# Leads on checks, crashes and hangs

## The problem

Testers of the fifth release left leads that they had no time to show. This is what became of those on checks and on a node's memory and time.

## Verdicts

| Lead | Verdict |
|---|---|
| An import that is read late could hide a ban | [True, and fixed](bugs/late-import-lacks-labels.md) |
| An overfull home sweeps with no writes, so a group could take another's members | It needs [the same stale number](bugs/swept-group-takes-anothers-members.md), and the fix does not depend on why a sweep began. That trigger was not run |
| A change's grounds skip a check that ran out of steps | [True, and fixed](bugs/grounds-skip-a-long-check.md) |
| Assumed memberships through homes, saved halos past the log's tail, and negative cycles across nodes were untested | No fault. See `TestAHomeSearchesWithAssumedMemberships`, `TestASavedHaloIsUsedOnlyIfItIsBeyondDoubt` and `TestWhatDependsOnItsOwnNegationIsAnErrorInACell` |
| A voter's open files rise | See [its entry](bugs/voter-open-files-rise.md) and [the soak](soak.md) |
| Large changes fill the leader's core | True: 147 a second, of 100 replacements each, took 0.6 of a lone voter's core for 8 s, and all were saved. The elections that were seen on saturated cores were not tried again |
| A connection holds 1.5 MiB uncharged | Not seen. 900 gRPC connections each asked for eight replies of 100, 200 or 400 KB, and read none. The node grew from 57 MiB to at most 299, or 275 KiB for each with what it was charged, and went on checking and writing. Up to 512 KiB of unread replies [is uncharged](bugs/requests-pass-memory-limit.md) |
| `pemba serve` refuses heavy writes in a run's seventh minute | Not seen in one repeat on two cores: all 12.1 million writes of ten minutes were saved, and 60,334 answers were verified |
| A watch through a lagging node never ends | Not seen in one small run: a node that trailed by 3 s delivered 100,000 changes in 3 s. That node was not short of CPU |
| Silent connections shut peers out | [True](bugs/silent-connections-shut-peers-out.md) |
| The covers' cache holds memory for requests for days | [True, and fixed](bugs/cover-cache-keeps-room.md) |
| Large HTTP imports at once get a reset, and no status | Not seen at a node in one run: of 40 with 12,000 long rows each, 31 were saved and 9 got 503 |
| A cover is slow below a conditional grant, or over negative cycles | [True for long chains, and fixed but for about 5 s](bugs/undecided-chain-cover-squares.md) |
| A cover with its resource type omitted never returns | Not seen. With no type it is refused at once, over HTTP and by the Go client. A cover of folders took 0.06 s in a cell whose skeleton left out two types |

## Not settled

These were each seen once, in large or starved runs that were not repeated: unrelated checks that failed beside a dead node, direct refusals and the tail that grew at the peak, halos and homes that recovered late,
and a wide cell that failed after a load.

A later tester saw three more, which were not repeated either: slow delivery to 1,500 watchers of which six stalled, a restarted node with tangled groups that stayed unhealthy for two minutes on starved cores, and a Go client that connected anew while [its stream was left unread](bugs/costly-checks-refuse-cheap-ones.md). All of these are delays or refusals.
