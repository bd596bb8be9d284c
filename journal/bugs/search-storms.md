# Starved voters do not recover while every node connects again

State: open.

**Found by** [a run of 480 nodes](../search-storms.md#what-remains), whose five voters shared one core and were paused for 7 s.

**How it shows.** The log had no steady leader 30 s later. No answer was wrong.

**Cause.** Every connection ends in the pause. The voters then need longer for the handshakes than the 5 s after which each is given up and begun again, so most of their work is for callers that have left.

**Tried.** A connection was given 60 s to open, in place of 5. Then each process opened only one connection to an address at a time, and went on with it for 20 s after its caller had left. The test below still failed with each.

**Considered.** Nodes could wait longer after each attempt, but a cut looks the same to them, and they must resume soon after one. Voters could do the newest handshakes first, a few at a time. That was not built.

**Test.** `TestStarvedVotersElectALeaderWhileEveryNodeConnectsAgain` is expected to fail. A simulation has no processor, so it gives each connection a fixed cost, and has twenty nodes stand for many.
