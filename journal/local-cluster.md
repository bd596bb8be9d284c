# Putting distance into a local cluster

## The problem

Five regions have to run on one machine, as real processes, with round trips of 40 to 150 ms between them. Tests must
also be able to lag one node's log and to cut links, one way too. None of that may be in the serving code, or the code
that is measured would not be the code that is deployed.

## The options

| Option | For | Against |
|---|---|---|
| `tc netem` in network namespaces | Acts on packets, so TCP itself is tested | Needs root and Linux, and the demo should run anywhere |
| A delay inside the transport | No extra hop | It is serving code, and a paused process would pause its own delay |
| A listening port for each pair of processes | Needs nothing from the processes | 45 processes need 1,980 ports, and each sees other addresses than its peers do |
| One HTTP CONNECT proxy | One port; the caller names itself, so both ends are known | The dialer must speak CONNECT, and each message costs a hop |

Only the last was built. The others failed on needs that no measurement could change.

## Keeping the proxy out of checks

The first design gave each process a list of addresses to dial directly. That list would be wrong as soon as a node
joined. Instead the proxy answers "go direct" for two nodes of one region, so the rule lives in one place. Links from a
node to a voter stay in the proxy, since those are the ones to lag.

Measured on a shared 32-core VM under other load, 200 round trips of one byte:

| Link | Least | Median |
|---|---|---|
| Direct | 13 µs | 15 µs |
| Through the proxy, no delay | 33 µs | 36 µs |
| Through the proxy, 40 ms asked for | 40.7 ms | 43.4 ms |

Delays only ever overshoot, which makes write latencies slightly pessimistic. A `timerfd` for each link would be more
exact. It was left out because no check crosses a delayed link.

## What an idle cluster costs

The guess was that 40 idle nodes would dominate. They took 1.2% of a core each, and the voters 8 to 17% each. The proxy
took 40%, for about 1,400 messages a second, because 32 Go threads spun between messages. On one or two threads it took
25 to 27%. It now gets four, to leave room for a busy log, and each process gets its share of the cores as threads.

45 processes serve 3.7 s after the command starts. Most of that is the first election.

## What it cannot show

A cut holds bytes, and does not drop packets. So a one-way cut leaves the other direction flowing, where real TCP would
stall for lack of acknowledgements. That makes it the harder case for a protocol, but not the only real one. The proxy
also limits no bandwidth, and dies with `pemba local`.
