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
| A connection holds 1.5 MiB uncharged | Not measured. What it holds within a second, and 512 KiB of unread replies, [are known to be uncharged](bugs/requests-pass-memory-limit.md) |
| Silent connections shut peers out | [True](bugs/silent-connections-shut-peers-out.md) |
| The covers' cache holds memory for requests for days | [True, and fixed](bugs/cover-cache-keeps-room.md) |
| Large HTTP imports at once get a reset, and no status | Not seen at a node in one run: of 40 with 12,000 long rows each, 31 were saved and 9 got 503 |
| A cover is slow below a conditional grant, or over negative cycles | [True for long chains, and fixed but for about 5 s](bugs/undecided-chain-cover-squares.md) |
| A cover with its resource type omitted never returns | Not seen. With no type it is refused at once, over HTTP and by the Go client. A cover of folders took 0.06 s in a cell whose skeleton left out two types |

## Not settled

These were each seen once, in large or starved runs that were not repeated: unrelated checks that failed beside a dead node, direct refusals and the tail that grew at the peak, halos and homes that recovered late,
a wide cell that failed after a load, watches through a lagging node, and writes that were refused in a run's seventh minute.

A later tester saw three more, which were not repeated either: slow delivery to 1,500 watchers of which six stalled, a restarted node with tangled groups that stayed unhealthy for two minutes on starved cores, and a Go client that connected anew while [its stream was left unread](bugs/costly-checks-refuse-cheap-ones.md). All of these are delays or refusals.
