# Checks that waited for a list never ended once their node had stopped

State: fixed. de224f49 has it. No answer was wrong, and a process that exits loses nothing by it.

**Found by** seed 2 of `TestStorageSeeds`, in 3 runs of 60, through the test that a closed node holds no memory for requests.

**How it showed.** A crashed node's account "lane default: checks" still held 64 KiB.

**Cause.** Closing the fetcher stopped its ticks and its disk readers. Requests on links failed with those, but nothing ended one that was resting between tries, or queued for the disk.

**Fix.** Closing fails those too.

**Test.** `TestChecksThatWaitForALostOwnerEndWithTheirNode` fails without the fix.
