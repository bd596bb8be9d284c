# A busy watcher took one new check in each round

State: fixed.

**Found by** an independent tester (a model), working on watched checks.

**How it showed.** Beside 95,000 checks with a condition, 50 adds a second piled up for minutes. A revocation among them was not reported, and checkpoints kept coming.

**Cause.** The stream chose between its ticker and one request. Once a round outlasted the ticker, about every request was followed by a whole round.

**Fix.** A round applies all the requests that are ready, and makes their checks first. It takes further ones between its steps, if its snapshot suits them. It also runs four steps side by side, and small conditions no longer need a long pass each, which took that round from 2 s to 0.2 s.

**Cost.** A large stream may use four cores at once, in the time that ordinary checks leave. The conditions of one batch of watched checks may keep a core for a few milliseconds.

**Tests.** The tests of [the sister bug](added-checks-wait-unwatched.md) cover the queue, and `TestCostlyChecksDelayNoOthersNews` an add during a long round. In the tester's script the denial now comes after 0.4 s.
