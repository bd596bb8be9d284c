# Legal requests took a process past its memory limit

State: partly fixed. X26. The memory is bounded, but a small node refuses a few legal requests.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** In a cgroup of 768 MiB, 14 kinds of large JSON request were sent in loops, two of each at once. The kernel killed 0d57b4c. Later, 7,900 idle connections with a key took a node that had a limit of 512 MiB to 1,125 MB.

**Cause.** Each of eight kinds could overdraw the budget by 1 GiB, whatever the process had. A check's working memory and its search of the skeleton, the decoded contexts of reads and watches, and connections were not charged.

**Fix.** Accounts and overdrafts together stay within what the process has left beside its caches, and `--memory` is lowered until that is the budget and 64 MiB. All those are charged. Under the same load for 45 s the process peaked at 568 MiB. That was one run of each. Most large calls got 503, as did 34 of 9,060 checks, and the load had no valid large schema.

Connections may have half of that room, and past it an idle one is closed. Each drops its larger buffers after a second. The 7,900 then peaked at 190 MB. What a connection holds within that second, and the first 512 KiB that its client leaves unread, are not charged.

The bound leaves one call 160 MiB on the smallest node, which broke the promise that a legal request always fits alone. So requests of the largest size were each sent alone, to measure what they need: the growth of the process, with `GOGC=10`, from 44 MB. "Many values" is up to 4 million in the contexts.

| Request | Needed, as JSON and as gRPC | In 512 MiB now |
|---|---|---|
| An import's message of short rows | 110 MB, 320 MB | Fits, since it is decoded in pieces of 256 KiB |
| The same with many values | 340 MB, 370 MB | Fits |
| A bulk check with long ids | 100 MB, 45 MB | Fits. Its JSON reply was charged 12 times its size on top of the request, and now takes the request's place |
| A schema of 4 MiB and 290,000 parts | 125 MB, 100 MB | Fits |
| A write with long strings | 130 MB, 150 MB | Fits, as it did |
| A write with a million strings in its contexts, or with many values | 230 to 510 MB | Refused |
| A bulk check with those | 160 to 420 MB | Refused |

Those that fit peaked at 229 MB or less, with empty caches, and with `GOMEMLIMIT` standing in for the cgroup. Twelve of them, sent in loops two of each at once for 30 s, peaked at 461 and 465 MB in a build that was told that its limit is 512 MiB, and most were refused. With `GOMEMLIMIT` alone, which leaves the voter's memory sized for the machine, that load reached 631 MB. It was not run in a real cgroup.

**What remains.** The last two rows need about what they are charged, so admitting them could kill a node whose caches are full. They would have to be decoded an item at a time, but a key's scope is judged on the whole request, and a bulk check's reply repeats its items. Giving one call 256 MiB would leave a node in 512 MiB less than its least caches. By the code, the deprecated BulkCheckPermission is also refused there from about 9 MiB, and a DiffSchema may be when both schemas are near the limits.

A change that writes 15 MiB and deletes 99,000 rows is refused there too.

**Tried since.** "front: leave the contexts of a large write encoded", which the next commit reverts, decoded a gRPC write an update at a time. On a real node in 460 MiB it saved writes of 13 to 16 MB with booleans, short strings, empty objects and numbers, and the rows that were read back were whole.
But those four, each sent alone and then deleted, took the process to 249, 371, 410 and 503 MiB, and a JSON write of the last one's rows to 566. So in a cgroup it could trade a refusal for a kill. That was one run, and we did not find what held the rest.
An encoded context also looks empty to any reader that does not know, which could store a ban without its arguments. JSON and bulk checks were still refused.

"gateway, api: leave the contexts of large JSON requests and bulk checks encoded", which the next commit reverts, took on those two. It decoded JSON in pieces, and answered a bulk check 256 KiB at a time at one snapshot. These are single runs on a real node with `GOMEMLIMIT` at 420 MiB, standing in for a cgroup of 512.

| Requests of up to 16 MiB | Outcome |
|---|---|
| Three bulk checks over gRPC | All 30,000 answers were right, in 3 to 12 s each, at a peak of 247 MiB |
| The same as JSON | Still refused, and only after all the work: the reply repeats each context, and is charged over 160 MiB |
| Nine writes, five of them JSON, one after another | All were saved, and the rows that were read back were whole, but the process reached 518 MiB |

It was also unsound. The generated encoder drops what a context holds encoded, so the first build's replies had lost their contexts, with no error. The same encoder hands a check to a peer, which would have answered it without its context.

**Cost.** Caches may have 65% of a large limit, not 72%, and 110 MiB of a `pemba serve` in 512 MiB, not 220. The smallest node keeps about 1,000 connections of HTTP/2, or 680 with TLS, and while they are open it has less room for calls. A large JSON import is scanned once more, and a JSON reply of over 1 MiB is encoded once more. Neither was timed.

**Test.** These fail without the fix: `TestAllKindsTogetherStayWithinTheRoom`, `TestALongCheckIsChargedForItsWorkingMemory`, `TestALongSearchOfTheSkeletonIsCharged`, `TestAnIdleConnectionIsCharged`, `TestIdleConnectionsMakeRoomInMemory`, `TestAnIdleConnectionDropsItsLargeBuffers`, `TestALargeMessageOfAnImportIsDecodedInPieces` and `TestALargeJSONReplyTakesThePlaceOfItsRequest`. `TestAWriteOfManyValuesFitsAloneOnTheSmallestNode` is marked as expected to fail. The first script passes, since its requests are refused or fit.
