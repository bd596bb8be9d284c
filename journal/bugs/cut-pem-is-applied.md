# A certificate file that was cut inside a later block was applied

State: fixed.

**Found by** an independent tester (a model), working on the keys.

**How it showed.** A node served its leaf without the intermediate, or stopped trusting the second of two authorities, and logged nothing.

**Cause.** Go's loaders skip a block that they cannot decode.

**Fix.** One reader serves every PEM file, and refuses one in which a block begins and does not end. A running process then keeps what it had, and warns. A file that is cut exactly between two blocks is a valid shorter file, which is how an authority is withdrawn.

**Cost.** None.

**Test.** `TestAFileThatIsCutInsideALaterCertificateIsRefused` cuts at every byte, and fails without the fix.

## What the fix broke

An independent tester (a model), working on the clients, withdrew an authority by putting `#` before its lines. The reader counted `-----BEGIN` anywhere, so it took the file for damaged: the process went on trusting that authority, and could not restart. That was never released.
It now counts only at the start of a line, as Go's decoder does. A block that another has been joined to still fails, since it has no end. `TestAnAuthorityThatIsCommentedOutIsWithdrawn` fails without this.

A file that really is damaged still keeps the authorities that were loaded before, with only a warning in the log.
