# One lookup on a long chain of permissions took gigabytes, and could not be stopped

State: fixed.

**Found by** an independent tester (a model), working on schemas and caveats.

**How it showed.** With 8,000 chained permissions (`p_i = p_{i-1} + parent->p_i`) and two relationships, one LookupResources took a node with
`--memory 256MiB` past 5 GB, and went on long after its client had gone. LookupSubjects and Expand took the square of the number of types that a relation allows.

**Cause.** The plan kept, uncharged, the list of permissions that each one leads to, which is the square of the chain's length in all.
A walk was charged, and looked at its context, only between steps, though each row of a step can add as much as the schema is long.
`formLists` dropped repeats by searching all that it had so far.

**Fix.** The plan's lists are a cache of about 32,000 rules, and are charged. The ascent skips a userset that it has seen, which leaves its order as it was.
Both walks look at the context after each row, and are charged within a step once they are 8 MiB ahead. `formLists` uses a map.

**Cost.** One more map lookup for each row of an ascent; not measured. A walk that is charged within a step may hold its turn during the budget's short wait.
A chain that is reached from its far end first still takes time that grows as its square, but in bounded memory, and it ends with its call.

**Tests.** The three in `internal/query/lookup/chain_test.go`. Without the fix they allocated 299 to 1,005 MiB and kept 95,149 rules, and failed.
The part on an ended call was added with the fix. The change to `formLists` has no test of its speed. The script now exits with 0.
