# Three small differences from SpiceDB and from the docs

State: fixed. X44.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** docs/compatibility.md said that every client retries `UNAVAILABLE`, and the official libraries do not by default. authzed-go found no `x-request-id`. Too many checks in a bulk call gave the reason `UNSPECIFIED`.

**Cause.** The page was wrong. The id was only in the headers, and that library reads the trailers. The reason was not set.

**Fix.** docs/api.md gives a service config that retries. Trailers repeat the id, and the reason is `TOO_MANY_CHECKS_IN_REQUEST`.

**Cost.** A call that has an id gets it twice.

**Test.** A case of `TestProtocol` and one of `TestBadInputIsRefusedAndChangesNothing` fail without the fix. `TestTheDocumentedServiceConfigRetriesARefusedCheck` runs the printed config in grpc-go; other languages were not run.
