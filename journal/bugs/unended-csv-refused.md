# A CSV whose last line had no newline was refused

State: fixed. Nothing was lost or answered wrongly.

**Found by** reading RFC 4180, which allows such a file, against [the guard for cut files](import-changes-rows.md).

**Cause.** The guard took any last line with no end for one that may have been cut, unless it ended in a quote.

**Fix.** A table's last row is accepted if the schema admits it, and admits no row that begins so. For a type, a relation or a caveat, that is found by trying each of the schema's names that is longer. An id or a context can always go on, and so can an expiry that ends in an offset.
Otherwise the error shows the line, and `--accept-last-line` confirms it.

**Rejected.** To accept every last column that is a type or a relation: `view` may be what is left of `viewer`, and an empty subject relation what is left of `member`.

**Cost.** A file that is cut exactly before the newline of such a row now reads as whole, as one that is cut after that newline always has.

**Test.** `TestATablesLastLineNeedsNoEndIfNoLongerRowBeginsSo` fails without the fix.
