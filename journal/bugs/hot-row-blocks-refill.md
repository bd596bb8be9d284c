# One often-written relationship kept every refill and leave from ending

State: fixed. X91.

**Found by** an independent tester (a model), working on storage.

**How it showed.** Once one relationship's history passed 64 MiB, no node could copy its slot, and the sender logged why only at debug level.

**Cause.** The sender gathered all versions of a row in memory, and sent them as one frame.

**Fix.** A row's history is read and sent 32 KiB at a time. Each version has its own key, so receivers of every release take it as they are. The sender warns when a copy fails.

**Left as it is.** Picking an import's rows out of merged segments still holds one row's versions in memory at once. It sends only the import's.

**Cost.** None that was seen.

**Test.** `TestTheLongHistoryOfOneRowTravelsInSmallFrames` fails without the fix, and compares the copy at every revision.

Both scripts pass.
