# An imported id was rounded, so a ban missed

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A file had a ban with `{"x": 76561197960287940}` for an `int`. It was stored as the double that prints so, which is 4 less. A check that sent the id as a string was allowed.

**Cause.** [An earlier fix](go-int64-context.md) fails a check that brings an exact integer to a stored number that may be rounded. It knew only the Go client's form of an exact integer, and not the strings that the manual tells others to send.

**What failed.** The first fix failed a check only if some string in a context rounded to the stored number. Readers then showed the same with a literal, [a map's key and a longer string](rounded-int-in-map-key.md), and each got its own guard. `x % 10 == 0` was still wrong, and so was any number under `any`.

**Fix.** One rule replaces those guards (`condition/rounded.go`). An evaluation fails if it can read a double from 2^53 up, stored or sent, under an `int`, a `uint` or `any`. So it does not matter who rounded the number, or by which road it came. A write and `pemba validate` refuse a row by the same rule.

A gateway may put a time in nanoseconds among a `map<any>`'s fields, so a field that the expression cannot reach does not count. That is decided from the expression's text: `v.name` reaches one field, and `v[k]` or `isSubtreeOf(v)` reaches all.

| Option | Why not |
|---|---|
| Refuse the number in an import | Exports of Pemba and of SpiceDB print stored doubles just so, and must still load. It would also leave the rows that are stored already |
| Keep an imported file's digits exactly | An export prints a stored 2^60 as 1152921504606847000, and a rounded id as its neighbour. Either would come back as an exact integer that nobody sent |
| Trust a round number, such as 10^18 | 76561197960288003 rounds to one that ends in three zeros |
| Fail only when the evaluation touches the number | CEL compares two maps in any order and stops at a difference, so one snapshot would have an answer or an error by chance |

**Cost.** A stored limit such as 10^18 gave right answers, and now fails its checks until it is written as a string. The fifth version's changelog asked for that already. A true double from 2^53 up must be a string under `any`.
The import passes, and the fault shows only as a failed check, whose message says to write the row again. [2^63 and 2^64](int-from-2-63-accepted.md) still mean the largest `int` and `uint`.

**Tests.** `TestNoConditionReadsAStoredNumberThatMayHaveBeenRounded` and `TestALargeNumberIsRefusedWhereverAConditionCanReadIt` fail without the fix.
