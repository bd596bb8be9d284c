# The package for Node.js failed obscurely on ordinary contexts

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** An `undefined` value threw an error with no code, and a `Date` was sent as `{}`.

**Cause.** The context went to the encoder as it was, and that takes only parsed JSON.

**Fix.** A context is read as `JSON.stringify` writes it. What that would lose, such as a `Set`, `NaN` or an invalid date, is refused with its name.

**Cost.** Each context is copied once more.

**Tests.** "a context is read as JSON, and an id may be a number" fails without the fix.
