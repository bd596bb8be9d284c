# Three of the shipped ways to run Pemba failed

State: fixed. X43.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** `pemba local` could not start again after a `leave`. `import` and `restore` failed as the image's user. curl and Node refused the certificate that the Kubernetes steps ask for.

**Cause.** `pemba local` took the exit of a node that had left for a failure. The image's user has no cache directory. A wildcard needs at least two labels after it.

**Fix.** `pemba local` goes on without that node. Notes go to the working directory if there is no cache. The nodes' API names end in the namespace and `.svc`.

**Cost.** The manifests need the namespace filled in, unless it is `default`.

**Test.** `TestALocalClusterStartsAgainAfterALeave`, `TestAUserWithNoHomeCanImport` and `TestTheChartFitsTheProgram` fail without the fix. The image and the manifests themselves have still never been run.
