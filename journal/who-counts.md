# One rule for who counts

## The problem

Seven guards each had their own idea of a voter that is up, and most took an answer to a ping for it. Pings need no disk, no room and little bandwidth.
So a hung voter [let another be removed](bugs/remove-beside-hung-voter.md), [was never demoted](bugs/hung-voter-is-never-demoted.md), [was the only one asked for keys](bugs/keys-asked-of-hung-voter.md) and [held up writes](bugs/hung-voter-throttles-writes.md). Status counted on [full](bugs/can-stop-ignores-full-voter.md) and [slow](bugs/can-stop-trusts-slow-voter.md) ones.

## The options

| Option | Verdict |
|---|---|
| Have a hung voter stop answering pings | Status could not say why it is silent, and voters whose disks are all slow would lose each other. It does nothing for full or slow voters. Not built |
| One yes or no for every caller | A full voter must not be counted on for a stop, but its nodes must still be waited for, and it should keep its vote. Not built |
| **One ordered verdict, and a threshold for each caller** | Chosen. `core.impairment` gives it, and status reads it from the voters |

A removal compares the best majority before and after. Demanding an unimpaired majority would have refused the removal of a dead voter beside a full one, which harms nothing.

Slowness is judged against the other voters, and against the voter's own distance, so that a far region or a load on all of them blocks nothing.

That alone failed the random test of stops: with two narrow links of four, the majority is slow too, and nobody stands out. So a voter that takes 2 s more than its distance is slow in any case, and status counts on none whose commits are late.

## What it cannot see

A link that is narrow, but wide enough for the present load, shows no delay. A stop is then allowed, and a later rise of the load meets that link.
