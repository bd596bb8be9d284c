# The port accepted malformed HTTP/2

State: fixed. X21.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** h2spec failed 21 of 101 cases, such as a repeated `:path` and a wrong `content-length`.

**Cause.** The port reads frames and headers itself, and checked only what it needed.

**Fix.** It checks a request as RFC 9113 defines one, its stated length, frames after its end, and the limit on open calls. Each costs only its stream.

**Cost.** A header's value is checked when it enters the table. The time was not measured. Tests that wrote their own requests now send `:scheme`.

**Test.** `TestProtocol` has three new cases, which fail without the fix. A later h2spec passes 143 of its 145. A wrong preface is answered as HTTP/1.1, which shares the port. Its case of too many streams also fails: by the code, its calls have no key, and are ended with 503 long before that limit.
