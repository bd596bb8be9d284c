# Replacing a voter while an even number vote

## The problem

A voter that was replaced under its name [counted again](bugs/replaced-voter-counts-again.md) after one disk was lost. A new run's claim is on the disks of its witnesses, and any later start must meet one of those.
With an odd number, the witnesses of two starts always share a voter besides the two that start. With an even number they need not. [Demotion](demotion.md) makes the number even with no step of the operator's.

## No rule has both

Take the voters A and B. Suppose that a new B may start on A's word alone, and an empty A on B's alone. Cut the old B off, start the new one, and commit a write. Now start an empty A beside the old B.
Those two have seen exactly what they would if A had simply died at the cut, so they go on, without the write. Four voters are the same, with one more on each side of the cut.

So one of the two starts must wait, unless something besides the voters' messages tells a replacement from a restart. The address does: a process that has the old one's address has displaced it.

## The options

| Option | Verdict |
|---|---|
| Take demotion out | Three and five voters would be safe, but not two or four. Every restart in a long outage would need an override again, which loses writes if a disk is old. Not built |
| Have every empty disk wait among an even number | A copy of the disk makes a second process as well. The commonest repair, a new disk in the same machine, would need an override. Not built |
| Have a cut-off voter stop vouching after some time | A voter that is down for longer could not return, and safety would rest on clocks. Not built |
| Only take no witness whose address differs from the config file's | The voter that forgets may have an old file. The search, whose files all have the first addresses, still splits the log |
| **Compare every surveyed address with the log's and the file's** | Chosen |

If an address differs, four voters need all four, so that the claim is on three disks. Two need an override. The comparison with the file then still protects an operator who overrides while the old process lives.

An epoch now also begins when exactly half of the voters have restarted. If such a log is split all the same, the tokens of the lost writes are refused.

## The cost

- With two votes, a voter at a new address needs `pemba voter override`, or `pemba voter move` if it has its disk. With four, it needs that only while another is down.
- So does a voter with an out-of-date config file, or one that restarts in the half second before the log has recorded another's new address.
- With two votes, or three of four up, each restart begins an epoch, which adds 12 bytes to the placement and 24 to each report.

[Two processes that answer at one address](bugs/two-voters-at-one-address.md) were later told apart by what each holds alone.

## Why the search missed it

No search had a second process together with an even number of votes: those with a second process had three or five voters and no demotion or change, and the others had no second process. The model could make every move.
With both in one budget it finds the split in nine moves. Searches now cover two and four voters, three and five with one demoted, and the log's recording of a new address.
One such search had no end, and took 83 GiB before it was stopped. It let two processes of one name lack witnesses at once, and those can outbid each other for it without limit. No search allows that now, and the explorer fails at a depth of 2,000 moves.

It missed [a panic](bugs/refilled-voter-panics.md) for two reasons. No budget had the four changes that it takes, and the model judged only commits and elections, which a voter that is catching up does not make. It now checks the voters that Raft is told of at each change.
