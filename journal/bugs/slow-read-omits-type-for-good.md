# A skeleton that was read under load left a type out for good

State: fixed.

Found by an independent tester (a model), working on overload.

**How it showed.** A flooded node started without its saved skeleton, beside a writer. It decided that folders do not fit, though they took under a third of the room. That outlasted the load and a restart, and 5 to 21% of checks then failed.

**Cause.** Edits cannot be folded during a read, and the owners' scans gave way to checks. So edits filled the budget, and the reader blamed the type that it was reading. The file kept that verdict.

**Fix.** A type is blamed only if what lasts passes the budget, without the edits and the imports that were read ahead. If those fill the room, the graph is read again at once, with nothing left out. A read also stops giving way, in the owners' scans too, once edits take a sixteenth of the budget or half of the free room. Files of earlier versions are [thrown away](fold-revives-shed-memberships.md), so no old verdict survives.

At first a hurried read yielded at each of its steps, as an import's does. The script passed, but the node still lacked its users after 120 s of the flood. Taking turns by time, it has them after 50 to 70 s, with the flood still on, in four restarts of four.

**Cost.** A hurried read takes time from checks, on the owners as well. Owners of version 7 ignore the hurry.

**Test.** `TestNoTypeIsLeftOutForTheEditsThatASlowReadHoldsUp` and `TestAReadStopsGivingWayOnceEditsPileUpBehindIt`.
