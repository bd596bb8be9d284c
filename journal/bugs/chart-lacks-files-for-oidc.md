# The manual's example of OIDC refused every token under the chart

State: fixed.

Found by an independent tester (a model), working on the chart.

**How it showed.** Every token got `UNAVAILABLE`, while the nodes were healthy.

**Cause.** The example names the service account's usual folder, which the chart did not mount.

**Fix.** A node's projected volume is mounted there too. That status hides an issuer which can never work is another bug, `unusable-issuer-looks-fine`.

**Cost.** None.

**Test.** `TestTheManualsPathsExistWhereTheProgramRuns` takes the paths from the manual, and fails with the old files. It reads the chart, the Dockerfile and the unit, and runs no container. The script passes.
