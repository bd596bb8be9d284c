# Once every first voter was replaced, status announced an outage and a joined node could not restart

State: fixed. X114.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** All three voters were replaced, one at a time, while nobody asked one node for its status. It then said for good that no voter worked. A node that had joined by one of them never came back from a restart.

**Cause.** Status learned of new voters only from the old ones, and only when asked. A joined node wrote the voters down only at a start at which its seed answered.

**Fix.** If no voter that status knows is serving, it asks those that the node follows. A joined node writes the voters down again within a second of a change.

**Cost.** None while the log works.

**Test.** `TestNodesKnowTheVotersOnceAllTheFirstAreGone`.
With the fix taken out, it fails on both counts. The script now passes, and so does `status-on-joined-node`.
