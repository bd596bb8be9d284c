# Nothing could be written to a bucket with Object Lock

State: fixed.

Found by an independent tester (a model), working on buckets.

**How it showed.** A mock that follows S3's reference refused every write for its lack of a checksum.

**Cause.** The client sent only the signature's hash, which does not count.

**Fix.** Every PUT has `Content-MD5`.

**Cost.** One more hash of each part.

**Test.** `TestWritesSuitTheWaysOfOtherServers` fails without it, on a mock. The script passes, on its own mock. No such server has been tried.
