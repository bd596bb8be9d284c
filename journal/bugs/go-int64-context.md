# Integers in a context were rounded, so a caveat allowed the wrong id

State: fixed. X76.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A blocked tenant with a 61-bit id was allowed.

**Cause.** A context is a protobuf Struct, whose numbers are doubles. The Go client, the JSON API and import files all rounded to one in silence.

**Fix.** The Go client sends a large integer as an object that holds its digits, and a `float32` as what it prints as. A plain string was rejected: under a parameter of type `any` it would stay a string, and differ from every number.
JSON whose integer would change is refused. So is a number from 2^53 up for an `int` or `uint`, in a check or a write. Stored numbers are still read, but a check that brings an exact large integer to a rounded one fails, since they would wrongly differ.

No node can tell what a sender has rounded already. Such a number is taken as it is in an import, since backups and SpiceDB's exports hold them, and under `any` or `double`, though [a later fix](import-rounds-large-int.md) lets a caveat read it only as a `double`. 2^63 and 2^64 still mean the largest `int` and `uint`.

**Cost.** A caller that sends a round number such as 10^18 for an `int` must now send a string. Each JSON body is scanned once more, which was not measured.

**Test.** `TestNumbersInAContextArriveAsTheyWereGiven` and `TestNoIntegerIsRoundedInSilence`. Both fail without the fix, and the script now passes.
