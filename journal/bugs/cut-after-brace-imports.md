# A file that was cut after an id in braces imported as whole

State: fixed. I16.

Found by an independent tester (a model), working on imported files.

**How it showed.** Under extended ids, a file that was cut just after `user:{GUID}` imported. The last row lacked its expiry, so an expired grant allowed.

**Cause.** Any last line that ended in a brace was taken for JSON, which shows by itself whether it is whole.

**Fix.** The line must be valid JSON. To begin with a brace too, as was suggested, is not enough: a table's row may begin with such an id.

**Cost.** None.

**Test.** `TestAnIDInBracesIsNotTakenForTheEndOfJSON`.
