# A NaN stopped every HTTP watch, read and export that reached it

State: fixed. X90.

**Found by** an independent tester (a model), working on Watch and the gateway.

**How it showed.** A NaN, an infinity or an unset value was written over gRPC. Streams over HTTP ended there with an error, and no cursor led past it.

**Cause.** protojson refuses those values.

**Fix.** The gateway writes them as `"NaN"`, `"Infinity"`, `"-Infinity"` and `null`, as the audit does. That covers what is stored.

**Cost.** Such a value that is read over HTTP and written back becomes a string or null.

**Test.** `TestHTTPReadersPassValuesThatJSONLacks` fails without the fix. The script passes.
