# In the image, a continuous backup into a bucket ended after its base

State: fixed.

Found by an independent tester (a model), working on the image.

**How it showed.** The command ended with an error about `pemba-changes-`, and saved no change.

**Cause.** It keeps the open file of changes in the temporary folder, and an image from `scratch` has none.

**Fix.** The image has a `/tmp` that its user owns, and the chart's pods mount one, since their root is read-only.

**Cost.** None.

**Test.** `TestTheManualsPathsExistWhereTheProgramRuns` takes the paths from the manual, and fails with the old files. It reads the chart, the Dockerfile and the unit, and runs no container. The script passes.
