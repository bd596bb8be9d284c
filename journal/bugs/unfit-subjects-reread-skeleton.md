# A node whose subjects did not fit read its skeleton without end

State: fixed.

**Found by** a developer (a model), who saw that the nodes were still busy after an hour of `pemba chaos` had ended.

**How it showed.** All fifteen idle nodes tried to read their subjects every 6 s, gave up, and read a new skeleton. That took about a quarter of a core each, and went on for the half hour that it was watched.

**Cause.** By the store's counts the subjects would fit, and they did not. A graph that sheds its subjects waits ever longer before it tries again.
But the numbers of those subjects were most of the graph, so it was replaced as garbage, and its successor knew nothing of the wait.

**Fix.** A successor inherits the wait of a graph that lacks its subjects, unless that one had run short of numbers.

**Cost.** A successor that would have had room for subjects does without them for the rest of the wait, which is a minute at first and an hour at most. More of its checks take a round meanwhile.

**Test.** `TestSubjectsThatDoNotFitAreTriedEverMoreRarely` counts 121 reads in ten minutes without the fix, and 4 with it.
