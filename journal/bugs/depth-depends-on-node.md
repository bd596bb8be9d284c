# A chain of over 5,000 was answered or refused by the node's state

State: fixed for chains, and open past the limit on work. X37.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** On one snapshot, a node with its skeleton answered a long chain of unions, and one without it gave `FAILED_PRECONDITION`.

**Cause.** A walk counted its depth, and a search did not. A walk's depth also depended on the order in which it went.

**Fix.** The limit on depth is gone. It protected nothing: visits are postponed to bound the stack, and the limit on work bounds the rest. The naming of a cycle, which recursed along the chain, is now a loop. Exempting only unions would not do, since searches also pass through exclusions and prune intersections.

**Cost.** A check that was refused at 5,000 may now work up to the limit of 4,000,000 visits. That limit still counts a search's links for a quarter of a visit, as docs/internals/checks.md says, so past it the answer can depend on the node.

**Test.** `TestAChainOfAnyLengthIsFollowed` replaces the test that required the refusal at 5,001. There is no script.

**Past the limit.** A check that a walk would need over 4,000,000 visits for is answered by a node that can search, and refused by one that must walk. No two answers ever differ.

| Tried | Outcome |
|---|---|
| A node that is still reading its skeleton says `UNAVAILABLE`, and not the final `FAILED_PRECONDITION` | Kept. Clients then try another node, or again. `TestANodeThatIsReadingItsSkeletonDoesNotRefuseALongCheckForGood` fails without it |
| Giving a walk four times the visits, as searches have (reasoned, not built) | It only moves the border. Labels and the subject's own groups end a search at once where a walk needs any number of visits, as in the test |
| Refusing whatever a walk would (reasoned, not built) | Every node would have to make the walk to know, and checks that are answered today would fail |

So a node with no room for the skeleton, or a snapshot too old for it, still refuses such a check. `TestANodeWithoutASkeletonAnswersWhatASearchDoes` is expected to fail.
