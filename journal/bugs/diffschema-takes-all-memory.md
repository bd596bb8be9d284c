# A short caveat took the type checker for ever

State: fixed, but for about 2 s of work that cannot be stopped. X95.

**Found by.** An independent tester (a model), working on limits and overload.

**How it showed.** DiffSchema with `[x].map(a, {a: a})` repeated 28 times took a core and ever more memory, after its client had gone.

**Cause.** CEL's checker has no bound and takes no context. Types can double at each step. It is also quadratic in operations (4,000 comparisons took
4.7 s) and cubic in depth (400 nested lists took 28 s).

**Fix.** `condition/complexity.go` bounds the checker's work from the parsed tree, and a new caveat past the bound is refused. A stored one past it
runs without being checked again. A server compiles caveats on a quarter of its cores for diffs, and another for writes, and stops between caveats
when the call ends. A node that applies a schema compiles no caveat until one is evaluated, which also settles two leads: a costly caveat no longer
stalls the log, and a cached schema of 5,000 caveats holds only their text.

**Tried, or ruled out.** A limit on chained loops alone misses the other two costs.

**Cost.** One caveat at the limit can still take about 2 s that cannot be stopped. The first check that meets a caveat on a node prepares it.

**Looked into, and not built.** CEL's checker, by its source, takes no context and calls nothing of ours while it works on declared variables and operators. It could be unwound by a panic from wrapped nodes of the tree, which rests on the order in which it calls their methods. Preparing in a goroutine of its own would free the caller but not the core, and would let cancelled calls start such work without bound. The work is bounded now: by the limit on complexity, and by the turns.

**Test.** `TestCompilingEndsWithItsCallInsideOneCaveat` is expected to fail. `TestACaveatThatWouldTakeLongToCheckIsRefused` failed without the fix. See also `TestAStoredCaveatThatIsTooComplexToCheckStillRuns` and
`TestCompilingEndsWithItsCall`. The script passes.
