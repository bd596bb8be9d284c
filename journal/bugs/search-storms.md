# Starved voters do not recover while every node connects again

State: fixed.

**Found by** [a run of 480 nodes](../search-storms.md#what-remains), whose five voters shared one core and were paused for 7 s.

**How it showed.** The log had no steady leader 30 s later. No answer was wrong. With 1,000 nodes, a region's restart was enough.

**Cause.** Go runs whatever is ready in order of arrival, so a heartbeat waited behind every node's handshake and call, and the voters' own connections did too. Each handshake then took longer than the 5 s after which it is given up.
Once the leader was steady, the nodes still kept the voters full, by searching for a better one.

**Tried before.** A connection was given 60 s to open, in place of 5. Then each process opened only one connection to an address at a time, and went on with it for 20 s after its caller had left. The test below failed with each.

**Fix.** At a voter, nodes' handshakes and calls take turns, newest handshake first, and the voters' own streams take none. A search keeps one call of each kind open, and a node of a large region stays with a voter that it has just chosen. [The journal](../search-storms.md#taking-turns) has each part's figures.

**Tests.** `TestStarvedVotersElectALeaderWhileEveryNodeConnectsAgain`, `TestAFavoredStreamPassesTheHandshakesAndCallsThatWait`, and those in `inquiry_test.go`.
The first had charged a handshake's cost when a connection was accepted, before a voter could know who called. It now charges the same cost at the handshake, with the same limit, and fails without the turns.
