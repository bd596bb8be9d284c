# A witness that had lost the log called right answers wrong

State: the false reports are fixed. `TestChaosOnSegments` can still fail under the race detector on starved cores.

**Found by** that test.

**How it showed.** Once its watchers had fallen behind the trimmed log, the run also reported lost writes and wrong answers.

**Cause.** The judge noted the lost Watch, and went on with the start of the log as if it were all. Every later write was then missing, and every later answer was compared with an old graph.
A sound record gives those same reports when its log is cut.

**Fix.** Such a run still fails, for its Watch. But only the writes and answers that the log covers are judged, so a wrong answer that it reports is real.

**What this does not show.** The answers after the cut were never judged, in those runs or now.

**Why watchers may fall behind.** A watcher moves to another node every 5 to 7 s, the log keeps 20 s, and [a Watch that resumes inside an import begins it again](work-that-may-never-end.md). So a node that needs over 7 s to send one import would never be passed. That is from reading the code.

**A run after the fix**, with the race detector on four cores of a busy machine, reached its limit of 20 minutes before any judging. Refills still ended, in 12 to 25 s, but the witness's own lookups took 6 to 8 s at the end. No race was reported.

**Two later runs** of the same command with the detector looked for the cause. With four cores to itself it passed in 7 minutes, and used 3.4 of them. With about two left to it, one export took two minutes to succeed, and we stopped it.
The witness sends about 70 lookups and scans a second whatever becomes of them. Profiles of the nodes had 58% in the detector, a quarter of the rest in those scans, and nothing that spun.
One node had 17 such reads open. Long reads are served oldest first, so from reading the code, each new one waits behind those that are about to miss their deadlines.
Refusing a key's new reads while its earlier ones are late might end that. It has not been measured.

**Test.** `TestALogThatIsCutShortJudgesOnlyWhatItCovers`.
