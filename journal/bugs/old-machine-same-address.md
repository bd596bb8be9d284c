# An old voter's machine stopped a replacement that had kept its address

State: fixed. Caused in the work on the fourth version, and never released.

**Found by** an independent tester (a model), working on the core.

**How it showed.** The replacement had the same DNS name. About 4 s after the old machine booted, the healthy replacement stopped, and the seat was empty. No write was lost.

**Cause.** A voter said that the holder of a name was still running only to a caller at another address. So the old disk took the later one for silent.

**Fix.** It also says so to any caller with an earlier disk.

**Cost.** A disk that is put back in place waits up to 2 s longer.

**Test.** `TestOldMachineLeavesAReplacementThatHasItsAddressAlone` fails without the fix.
