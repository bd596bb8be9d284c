# Traces were sent although they were turned off, and one setting kept a node from starting

State: fixed. X22.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** With `OTEL_SDK_DISABLED=true` or `OTEL_TRACES_EXPORTER=none`, spans were still sent. An `http://` endpoint beside a certificate stopped the node.

**Cause.** Go's OpenTelemetry SDK reads neither variable by itself. Its exporter refuses a certificate that it would not use, and that error was fatal.

**Fix.** Both variables are heeded. A plain endpoint ignores the certificate, and no error in these settings stops a node.

**Tried and dropped.** The `autoexport` package, as in the unshipped work: it links 15 more modules, and still sent nothing to that plain endpoint.

**Cost.** None.

**Test.** `TestTracingFollowsOpenTelemetrysVariables` fails without the fix.
