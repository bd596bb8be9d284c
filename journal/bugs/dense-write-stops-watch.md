# One write with dense contexts stopped every Watch on a small node

State: fixed. It had no number, and was never released.

**Found by** a reading of the fix for [exports of such rows](dense-contexts-cannot-be-exported.md), which had left Watch as it was. An independent tester (a model), working on the clients, showed it on a real node of 512 MiB, also after an undo.

**How it showed.** After a write of 200 rows, each with a list of 4,000 booleans, a Watch on a node with no memory to spare ended as overloaded. It did so again at every resume, so it never got past that write.

**Cause.** A watch cut its messages at 3 MiB of text, and such contexts take 25 times their text once they are decoded. The message was more than a watch may hold.

**Fix.** A message is also cut at 16 MiB of decoded values, as an export's reply is. An import's pages are 128 KiB, and were not affected.

**Cost.** A write with over 170,000 values in its contexts comes in several messages, even if it is under 3 MiB.

**Test.** `TestAWatchDeliversDenseContextsInLittleMemory` fails without the fix. The tester's script passes.
