# A short caveat took the type checker for ever

State: fixed, but for the first check's wait. X95.

**Found by.** An independent tester (a model), working on limits and overload.

**How it showed.** DiffSchema with `[x].map(a, {a: a})` repeated 28 times took a core and ever more memory, after its client had gone.

**Cause.** CEL's checker has no bound and takes no context. Types can double at each step. It is also quadratic in operations (4,000 comparisons took
4.7 s) and cubic in depth (400 nested lists took 28 s).

**Fix.** `condition/complexity.go` bounds the checker's work from the parsed tree, and a new caveat past the bound is refused. A stored one past it
runs without being checked again. A server compiles caveats on a quarter of its cores for diffs, and another for writes, and stops between caveats
when the call ends. A node that applies a schema compiles no caveat until one is evaluated, which also settles two leads: a costly caveat no longer
stalls the log, and a cached schema of 5,000 caveats holds only their text.

**Tried, or ruled out.** A limit on chained loops alone misses the other two costs.

**Cost.** The first check that meets a caveat on a node prepares it, which takes about 2 s at the limit. That is not stopped if the check gives up, since every later check needs the result.

**A second fix** stops the work inside one caveat too. CEL's checker takes no context, so the operands in the parsed tree are wrapped, and unwind it with a panic of their own once the call has ended (`condition/stop.go`). Each compilation has its own environment, so nothing shared is left half changed. If a later CEL copies the tree first, the test below fails. Preparing in a goroutine of its own would free the caller but not the core.

**Tried, for the first check.** "condition: prepare a long caveat without checking its types again", which the next commit reverts, cut the first evaluation of 1,000 comparisons from 545 ms to 58, in one run of each.
But CEL prices an operation by its types. A caveat with `in` inside two loops, which the limit on cost stops after 0.3 s, then ran to its end in 4.1 s. `TestAFirstEvaluationsWorkGrowsNoFasterThanItsCaveat` counts allocated bytes, and is expected to fail.

**Test.** `TestCompilingEndsWithItsCallInsideOneCaveat` fails without the second fix. `TestACaveatThatWouldTakeLongToCheckIsRefused` failed without the fix. See also `TestAStoredCaveatThatIsTooComplexToCheckStillRuns` and
`TestCompilingEndsWithItsCall`. The script passes.
