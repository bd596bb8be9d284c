# A lookup with SpiceDB 1.58's batch size was refused

State: fixed.

**How it showed.** LookupResources over HTTP gave status 400 if the request had `optionalResponseBatchSize`, even as 0. Over gRPC the field was ignored.

**Cause.** Pemba refuses unknown fields in JSON, and no version of authzed-go that we can link has this one.

**Fix.** `proto/pemba/v1/lookup_batch.proto` has the newer messages. The gateway reads a lookup's JSON into those, and the handler sends batches. The numbers of a batch's and a result's fields
were checked against AuthZed's generated Java client. No client of version 1.58 has been run against it.

**Cost.** A lookup's request over HTTP is encoded and decoded once more.

**Test.** `TestALookupOverHTTPTakesABatchSize` and `TestBatchesHoldALookupsResultsInOrderAndResumeIt` both fail without the fix.
