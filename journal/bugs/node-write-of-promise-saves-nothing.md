# The package for Node.js gave a token for a write that it never sent

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** With a missing `await`, a revocation returned a token and revoked nothing.

**Cause.** Any object with no fields of its own passed for an empty message. So did a `Map`, an array or an object with getters.

**Fix.** A request is copied field by field against its description, and anything that is not of the field's type is refused. The copy is what is encoded.

**Cost.** None that was measured.

**Tests.** "a call sends all that it was given, or is refused at once" fails without the fix.
