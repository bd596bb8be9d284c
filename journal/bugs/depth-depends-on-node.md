# A chain of over 5,000 was answered or refused by the node's state

State: fixed. X37.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** On one snapshot, a node with its skeleton answered a long chain of unions, and one without it gave `FAILED_PRECONDITION`.

**Cause.** A walk counted its depth, and a search did not. A walk's depth also depended on the order in which it went.

**Fix.** The limit on depth is gone. It protected nothing: visits are postponed to bound the stack, and the limit on work bounds the rest. The naming of a cycle, which recursed along the chain, is now a loop. Exempting only unions would not do, since searches also pass through exclusions and prune intersections.

**Cost.** A check that was refused at 5,000 may now work up to the limit of 4,000,000 visits. That limit still counts a search's links for a quarter of a visit, as docs/internals/checks.md says, so past it the answer can depend on the node.

**Test.** `TestAChainOfAnyLengthIsFollowed` replaces the test that required the refusal at 5,001. There is no script.
