# Work that was not shipped

These entries describe the code in commit 3be771b. **That code is not in the product**, and their figures do not describe it.
The work was mostly features and speed, and never passed CI. Its separate commits were lost, so the hashes that the entries cite do not resolve.
A file named `added-to-NAME.md` has the lines that the work added to `journal/NAME.md`.

Where a fix was brought over from it, the bug's file in [../bugs](../bugs) says so.
