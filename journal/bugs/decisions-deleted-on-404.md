# A 404 made a node delete its decision log unshipped

State: fixed, before any release.

**Found by** an independent tester (a model).

**How it showed.** With an endpoint that answered 404 to everything, files left the disk, reached no bucket, and nothing was logged.

**Cause.** Any 404 was taken for the lack of an object. A write that got one was reported as changed by another program, which the shipper took to mean that the object existed.

**Fix.** Only S3's own codes mean that an object is missing, and a write of a new name is called changed only if the object is found. Whether a backup is finished is judged by a listing.

**Cost.** None.

**Test.** `TestAgainstARealServer` has a proxy that answers 404.
