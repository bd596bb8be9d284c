# The package for Node.js applied a write twice if its key file changed

State: fixed.

**Found by** a model, as a lead. A test on real processes reproduced it.

**How it showed.** A grant was saved, its reply was lost, and the access was revoked. The client's `keyFile` then came to hold the secret of another name. The retry was applied, and undid the revocation.

**Cause.** Each try read the key afresh, and idempotency keys belong to a key's name.

**Fix.** All tries of a write use the secret that the first had. By reading, nothing else has this fault: the Go client keeps a write on the router of its first key, the proxy passes on each call's own key, and a command reads its key once.

**A regression.** An independent tester (a model) showed that a write which spanned an outage then failed if its OIDC token expired, though the file had the next. A later try now takes a token that differs only in `exp`, `iat`, `nbf` and `jti`, since a node gives that the same name. Two more tests show which token is sent.

**Cost.** If the secret is withdrawn between two tries, or a token expires whose successor differs in other claims, the write fails as one that may be saved, as it does in the Go client.

**Test.** "a write is applied once though its key file changes to another name between tries" fails without the fix.
