# Tracing only what decided

## The problem

A trace was the evaluator's own list of visits: sets and verdicts, in the order of the walk. It had no operator, no wildcard and no condition's name, so
"viewer: yes, view: no" was left for the reader to work out. It turned the skeleton's search off, kept its first 2,000 steps, and did not say when it had stopped.
On `mesh` that was up to 2,008 steps for an answer that rests on 30. Each step is two nested messages, and protobuf's libraries for Python and Java stop at 100.

## Options

| | |
|---|---|
| Record more in the walk, and prune afterwards | Not built. Every operator and guard on the check's path gains a branch, and the walk still visits everything. Lists hold no names, so each shown set needs a scan anyway |
| Have the skeleton's search keep its path | Not built. It would serve only unions, and the search from both ends would need a second form |
| **Read relationships by name, and ask ordinary checks which to follow** | Kept. The evaluator knows nothing of traces, and a step's verdict cannot differ from a check's |

200 of each workload's checks, traced one at a time, on one node with 5 million tuples and four shared cores:

| | Allowed: median, worst | Denied: median, worst | Most steps |
|---|---|---|---|
| `mesh`, the walk (a4619e3) | 6.6 ms, 39 ms | 18 ms, 29 ms | 2,008 |
| `mesh`, now | 1.3 ms, 6.8 ms | 2.3 ms, 6.3 ms | 106 |
| `mesh-tangled`, now | 1.6 ms, 994 ms | 2.2 ms, 6.0 ms | 106 |
| `mesh`, now, 1 million tuples in a cell of four on loopback | 6.6 ms, 33 ms | 17 ms, 28 ms | 106 |

We had expected the old way to take seconds there. It did not on one node, because it stopped naming at 2,000 steps; its fault was what it showed.

## Cycles

Every group on a cycle has the subject if one does, so following "yes" can go round for ever. The search for a way bars the sets that it is inside, and keeps
barred those that failed, until some set above them is proved. It goes in depth, which costs 30 scans where breadth would cost thousands. The price is the worst case of
`mesh-tangled`: one edge back up can lead it through most of a hierarchy.

A denial has no one way. It is searched in breadth for bans and conditions that fail, and the schema says which sets can hold neither.

## Saying it in authzed's message

`CheckDebugTrace` has no field for a rule. A step for each operator would double the depth, and putting the rule in a set's `permission` would break programs
that match on names. zed marks a step that has no result with "∵", so a rule is such a step, beside the parts that it names. zed takes a conditional step's mark
from its caveat's result, and crashes without one, so each conditional set carries a caveat that stands for those below.
