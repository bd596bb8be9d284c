# An AuthZEN search that found nothing named no snapshot

State: fixed.

**Found by** a reading of the code.

**How it showed.** The response had no `context.pemba_token`. A caller that had just seen that a user has access to nothing could not ask for a later answer to be as fresh.

**Cause.** The token was taken from the lookup's results.

**Fix.** A lookup names its snapshot in the trailer `pemba-looked-up-at`, and the search takes it from there.

**Cost.** About 50 bytes for each lookup over gRPC.

**Test.** `TestAnEmptySearchNamesItsSnapshot` fails without the fix.
