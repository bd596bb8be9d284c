# Preparing a large schema

This entry describes the code in commit 3be771b, and its figures are of that code. [The bug's file](bugs/large-schema-stalls-nodes.md) says what the product took from it.

## The problem

Every node compiles a new schema before it applies the next record, so that time stalls the log. With `pN = pN-1 + parent->pN`, 2,000 permissions
stalled it for 1.2 s, and 8,000 had all checks refused for 54 s. 20,000 plain definitions did so for 8 s. Five steps were quadratic or worse:

| Step | Why | Now |
|---|---|---|
| Flattening a set for the search | Each of N permissions gathered all those before it, and looked for repeats one by one: N³ | An allowance of parts for each set, and a sort |
| Finding a set's bounds, and the kinds that it holds | A fresh walk for each set | The same allowance; one walk for all |
| A set's moves | A slot for each lane of its type, used or not | A sorted list |
| Choosing tags | Past 16,256 kinds the short tags are full, and each new kind tried them all | Taken tags point past their run. The tags are the same, since they are stored |
| Listing the tables to read | Every kind, for every type | One pass |

## Options for flattening

The flattened form of such a chain really has N²/2 parts, so no clever code makes it linear.

| Option | Outcome |
|---|---|
| Let a set name other sets of its own object | Not built. It is linear, but adds a step to every search of every schema |
| Refuse such schemas | Not enough: a stored one must still open, and must not stop its cluster |
| A fixed cap for each set | Not built. One union of a thousand roles, which is searched well today, would fall off a cliff |
| One budget, spent in order | Not built. The chain would use it up, and ordinary groups declared after it would lose their search |
| An equal share of 262,144 parts, and at least 64 | Chosen. A set past its share is walked, which is exact. Groups beside the chain are still searched, which a test asserts |

The plan itself still grows as arrows × the types before them, so WriteSchema refuses past 100,000 parts.

## Figures

`go test ./internal/storage/skeleton -run - -bench LargeSchemas`, from text to layout, in ms, on two cores that three test clusters also used.
The five changes were measured only together, but each shape isolates some: `definitions` has no flattening, and `chain` has two kinds.

| Lines | `chain` | `exclusions` | `definitions` | `wildcards` |
|---|---|---|---|---|
| 2,000 | 40 | 48 | 64 | 111 |
| 8,000 | 255 | 228 | 322 | 582 |
| 20,000 | 611 | 659 | 768 | 953 |

Parsing, the plan and the layout take about a third each. Checks with older tokens go on meanwhile.

## The sixth step, which only a whole node showed

The benchmark above stops at the layout, and we took it for the whole cost. Subproblems, built at the same time, found each relation's shape in cubic time, inside the first check that read a list from disk.
Only timing the real thing, on 5 million tuples, showed it. That work is now bounded, and past the bound checks do without subproblems.

On `mesh` at 5 million and 60,000 checks/s, on four cores, one run of 30 s at 526c143 wrote the 8,000 permissions, then the 20,000 definitions, then the first schema again.
The calls took 0.08, 0.22 and 0.84 s. p99 was 5.9 ms, three seconds were over 10 ms, and 84 of 1.8 million checks failed.
