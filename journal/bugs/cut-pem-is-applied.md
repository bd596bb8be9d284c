# A certificate file that was cut inside a later block was applied

State: fixed.

**Found by** an independent tester (a model), working on the keys.

**How it showed.** A node served its leaf without the intermediate, or stopped trusting the second of two authorities, and logged nothing.

**Cause.** Go's loaders skip a block that they cannot decode.

**Fix.** One reader serves every PEM file, and refuses one in which a block begins and does not end. A running process then keeps what it had, and warns. A file that is cut exactly between two blocks is a valid shorter file, which is how an authority is withdrawn.

**Cost.** None.

**Test.** `TestAFileThatIsCutInsideALaterCertificateIsRefused` cuts at every byte, and fails without the fix.
