# Status did not name the link that kept two restarted voters waiting

State: fixed, unless both run the fifth version, which does not say whom it hears.

**Found by** an independent tester (a model), trying to break [the fix for a hung disk](outage-said-to-end-beside-hung-disk.md).

**How it showed.** The link between two voters of three was cut, and both were restarted. Each lacked a second witness, so the log rightly stayed down. Status said that this "ends once they have reached each other", and named no link.

**Cause.** It took every voter that answers the node for one that the others can hear.

**Fix.** If a voter that needs a witness does not hear one that answers the node, and neither has just started, status says to mend the links between them.

**Cost.** None.

**Test.** `TestTheLinkThatKeepsRestartedVotersWaitingIsNamed` fails without the fix.
