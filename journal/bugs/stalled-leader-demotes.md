# A leader that could commit nothing demoted the voter that could have helped

State: fixed.

**Found by** a reading ([leads on the log](../leads-on-the-log.md)). A simulation then showed it.

**How it showed.** Of three voters, C was cut off, and B's disk then hung. After 30 s the leader proposed C's demotion, which it could not commit. C came back, and the log stayed stopped until B's disk answered.

**Cause.** A demotion counts as soon as it is proposed. B's answers to heartbeats kept the leader in office, and nothing asked whether the log still worked.

**Fix.** A leader demotes nobody unless it has applied a batch within the last second. A disk that hangs in that second still meets [the usual wait](demoted-voter-cannot-stand-in.md).

**Cost.** None in a log that commits.

**Test.** `TestALeaderThatCommitsNothingDemotesNobody` failed before the fix.
