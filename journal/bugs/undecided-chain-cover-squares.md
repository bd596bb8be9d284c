# A cover takes the square of a long chain whose answers are undecided

State: open. No answer is wrong.

**Found by** independent testers (models), as two leads.

**How it shows.** On a busy machine, a cover over a cycle of folders through an exclusion took 3.6 s for 300 folders, 10.5 s for 1,000, and over 20 s for 3,000. One over a chain of 30,000 below a grant that lacked its context also took over 20 s, against 0.1 s with the context. The same folders as a tree took 0.4 s. The work ended with each call.

**Cause.** A folder that the walk cannot decide gets a check, which climbs the whole chain. [Lookups](conditional-chain-lookup-squares.md) have a like cost.

**Considered, and not built.** A cover could stop checking once some hundreds of checks in a row were undecided. That is safe, but it would widen covers past what the manual says, and could make an exact one inexact.

**Test.** `TestACoverDoesNotCheckEachFolderOfAChainBelowAGrantThatLacksContext` is expected to fail.
