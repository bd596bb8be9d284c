# The changelog had no step for a cluster that was never promoted

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** After the upgrade, each proxy or Go client that restarted refused a cluster that had once been restored and never promoted. Neither the changelog nor `pemba status` said so.

**Cause.** [New clients refuse such a cluster](new-client-takes-a-drill.md), since they cannot tell it from a drill. The step for operators had not been written.

**Fix.** The changelog's first step is to promote such a cluster. The refusal stays, and its error gives the command.

**Cost.** An operator who skips the step loses each client that restarts, until the promotion. `pemba status` does not warn of that.

**Test.** The tester's script, which looks for the step.
