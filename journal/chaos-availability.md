# What `pemba chaos` may excuse

**The problem.** It took none of the newer calls, and judged refusals only under slow faults. A region that refused everything while another's node was down would have passed.

**The calls.** Each new call reuses a judge that was there. Changes and the Go client's retried writes swap registers, so they must be linearizable, and be in the log once. Each is then looked up in the audit trail.
Covers, grants, filters with an assumed ban, and checks over HTTP and AuthZEN are compared with the reference. Together they add eight calls a second. Undo, backups and restores are still left out.

**The refusals.** A fault excuses those of the regions that it struck, until 10 s after convergence. If it struck a voter, it also excuses calls that need the log, for 5 s after the strike and again from its repair.
One that strikes most voters, or every region, excuses all. That is looser than the promises for a node's own region, whose other cell should answer.

**Runs**, on five cores of a busy machine that also compiled and ran other tests. Neither had a wrong answer or a lost write, and neither passed.

| Run | What it reported |
|---|---|
| Seed 1, 11 minutes, 55 faults | A refusal by the Go client, which was a failed precondition after a try of unknown outcome. That no longer counts. Also a change of leader in `flood`, which was an orderly handover to a voter that was 20 ms better. That older check is unchanged, and may fire again |
| Seed 3, 17 minutes, 65 faults | A read that had only the last 40 ms of a write's deadline. That no longer counts. Also a fully consistent check that was refused in `reseat-leader`, sent 5.1 s after the strike. Its node's reads had just been taking 6 s, so it may have been starved, but that is not shown |
