# A few checks of subjects with many contexts took a node past its memory limit

State: fixed for checks. Open for the loading of such lists at a start.

Found by an independent tester (a model).

**How it showed.** Four service accounts each had 15,000 grants with contexts of 4 KB. One check of each at once took a node with a limit of 400 MiB from 135 MiB to over 500, after every start.

**Cause.** A long list is left to one reader, which charges for it first. That applied only to resources' lists. A subject's list has a bounded number of entries, but with contexts it may take 64 MiB, and any disk reader took it with no charge.

**Fix.** The rule applies to subjects' lists too, whether they are stored, made from rows or widened. The tester's script then peaked at 255 to 336 MiB in three starts, and every check was answered.

**Cost.** Each read of a subject's list from disk looks up its size first, as a resource's does. Speed was not measured. A list that takes over half of what the node has for one call is now refused.

**What remains.** The tester also saw an idle node with a limit of 1 GiB and eight such lists peak at 905 to 1,022 MiB as it started. We did not look into that.

**Test.** `TestASubjectsLongListIsReadOnlyOnceTheNodeHasRoomForIt`.
