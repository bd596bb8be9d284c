# The chart could not give a node the credentials of a bucket

State: fixed.

Found by an independent tester (a model), working on the chart.

**How it showed.** With `config.decision_log.bucket` the nodes did not start. By reading, the manual's `/var/log/pemba` was read-only under the chart, the image and the systemd unit.

**Cause.** Credentials come only from the environment, and the chart had no value for that.

**Fix.** `nodes.env` and `nodes.envFrom` give variables, and a bucket with neither is refused when the chart is rendered. `/var/log/pemba` is a folder of the node's volume, so that unshipped decisions outlast the pod. The image has that folder, and the unit has `LogsDirectory`.

**Cost.** None.

**Test.** `TestTheManualsPathsExistWhereTheProgramRuns` takes the paths from the manual, and fails with the old files. It reads the chart, the Dockerfile and the unit, and runs no container. The script passes.
