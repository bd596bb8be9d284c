# `pemba explain` logged that a revoked user was allowed

State: fixed.

Found by an independent tester (a model).

**How it showed.** Each run added a line with the present time and the outcome `allowed`, which nothing told from an application's check. The next run explained those too.

**Cause.** The command repeats a check at its old snapshot, and the node logged it as any other.

**Fix.** A line says `exact` if its caller chose the snapshot, since any such answer may be about the past. It says `replay` if the caller also asked for a trace, and the command skips those. The node tells that from the request. A header would not be sent by an older command, and leaving the lines out would let a caller ask unseen.

**Cost.** An application's own traced check at an exact snapshot counts as a replay.

**Tests.** `TestEveryPathLogsWhatItsClientWasToldOnce` and `TestExplainSkipsItsOwnReplays`.
