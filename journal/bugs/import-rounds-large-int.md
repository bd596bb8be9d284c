# An imported id was rounded, so a ban missed

State: fixed for comparisons with a context's values.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A file had a ban with `{"x": 76561197960287940}` for an `int`. It was stored as the double that prints so, which is 4 less. A check that sent the id as a string was allowed.

**Cause.** [An earlier fix](go-int64-context.md) fails a check that brings an exact integer to a stored number that may be rounded. It knew only the Go client's form of an exact integer, and not the strings that the manual tells others to send.

**Fix.** The check also fails if any string in the request's or the relationship's context rounds to such a number. Rounding keeps order, so every other integer compares as it would have.

| Option | Why not |
|---|---|
| Refuse the number in an import | Exports of Pemba and of SpiceDB print stored doubles just so, and must still load. It would also leave the rows that are stored already |
| Fail every check of such a row, or each with any large string | A stored limit such as 10^18 is exact, and has always given right answers |

**Cost.** The import passes, and the fault shows only as a failed check, whose message says to write the row again. A string that equals an exact limit such as 10^18 fails too.
A second reader (a model) showed the same with a literal, so the digits in the condition's own text now count too.
Arithmetic on the stored number, or `int()` of one under `any`, still uses the double. `TestArithmeticUsesNoRoundedNumber` is expected to fail. What is left to try is to refuse, in text, digits that are not exactly their double.

**Test.** `TestAStoredNumberIsNotComparedWithDigitsThatRoundToIt` fails without the fix.
