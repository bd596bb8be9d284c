# The number 2^63 was accepted for an int, though the manual said that it is refused

State: the manual is corrected, and the product is unchanged.

**Found by** an independent tester (a model).

**How it showed.** `a == b`, with `a` stored as "9223372036854775807", held for the number 9223372036854775808, and so for the top 512 integers once a client has rounded them.

**Cause.** The exception is deliberate ([largest-integer-refused](largest-integer-refused.md)), but docs/modelling.md left it out.

**Why the product stays.** A client that sends the largest integer as a number, to mean "no limit", can only send that double, and SpiceDB 1.56 reads it in the same way. The node cannot tell it from its rounded neighbours. Ids that large must be sent as strings, as every other number from 2^53 up must.

**Test.** The two cases of `TestEval` for the largest `int` and `uint`.
