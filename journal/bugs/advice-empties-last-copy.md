# A node advised emptying the last copy of its data

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The voters started on empty folders, and founded a new cluster. Every node stopped, and advised emptying its directory. After that, the voters' real disks no longer helped.

**Cause.** The message, and the manual's table, took the node's disk for the wrong one, and had no word of the voters'.

**Fix.** Both name the voters' data first, and advise emptying only beside other nodes that hold the slots. The two places that said it share one text.

**Cost.** None.

**Test.** `TestADiskOfAnotherClusterIsRefused` now reads the advice, and fails without the fix.
