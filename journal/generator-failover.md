# How the generator moves its checks

## The problem

A fault run must show what an application would see: a dead node passed over, a cut-off region's clients moving, and
new nodes taken up. It must not hide a refusal, which the benchmark's rules count as slower than any answer.

## The options

| Question | Chosen | Rejected |
|---|---|---|
| How to know that a node is down | gRPC's health Watch, a 1 s keepalive timeout, and 32 refusals in a row | Leaving at the first UNAVAILABLE: an overloaded node refuses some checks with the same code, and its load would topple its neighbours |
| Where a region's clients go | Evenly to all other regions, which adds a quarter to each | The nearest region, whose load would double |
| Whose latency a moved check is | Its clients' region's | The answering region's: the cut-off region would vanish from the plot, and the others would seem slow |
| Retries | An option. The first failure counts, and the second try has its own row | Counting only the final outcome, which relaxes the rules |
| The default | Off, so that `pemba chaos` still sends to nodes that should refuse | On |

The rejected options were reasoned about, not measured.

## Measurements

Three regions of two nodes on one machine, 20,000 checks/s. One run each.

| Event | Failed checks | After one retry |
|---|---|---|
| A node stopped and restarted, and another joined | 0 | 0 |
| A node killed | 64 | 0 |
| A region cut off from the others for 10 s | 2,569 | 2,505 |
| One of two servers that do no work lost its address for 4 s, at 10,000 checks/s | 6,248 | 0 |

We expected the cut to cost only the refusals before the health changed. Those were 67. The rest were checks with a token that
the region could not reach, sent in the 4 s for which it still proved itself fresh. They waited out their deadline, so no
retry could help. Only the server can shorten that, by refusing sooner.

A machine that goes silent costs a second of its share of the checks, as it would with grpc-go at that timeout. A paused
process is not noticed, since its kernel still acknowledges.

## A lagging replica on real machines

A delay on the whole machine would also slow its clients and peers, which is another scenario. A flag in the server would be a
hook for tests in serving code. The proxy of local clusters already tells the log's links from the others, so
`pemba bench lag` runs it for one node, with no delay between regions.
