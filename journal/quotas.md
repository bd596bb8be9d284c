# Quotas, and each key's use

## The problem

One key's bulk checks moved another's p99 from 9 to 130 ms, and no metric said whose they were.

## Choices

- **The quota is part of the access**, as in `check,rate=100`. As a field of its own before the secret, a file that was cut short after it would have made `rate=100` a valid secret.
- **It counts for each node.** A quota for the whole cluster needs nodes to tell each other their use, and would lag.
- **A large call goes into debt.** `x/time/rate` refuses for ever a call that is larger than its burst, and a call's size is known only once it has been decoded, which is the work that a refusal should spare. So one request is taken at the door, and the rest are owed.
- **Single checks are outside `concurrency`.** The proxy turns them into messages on one stream, so the same client would have been counted differently by each path.
- **The code is RESOURCE_EXHAUSTED**, since clients take UNAVAILABLE as a reason to try another node at once. `pemba import` took that code for a full disk, and would have thrown its staged parts away. It now retries.
- A key with a quota sends its writes through the ordinary handler, and with `concurrency` its bulk checks too. That keeps the counting of open calls in one place. We did not measure what it costs such a key.

## Measured

These are single, unverified runs of 8 s on a busy machine. One node had two cores and a million tuples. A quiet key sent 20,000 single checks a second, and a loud one offered a million a second in calls of 100.

| The loud key | Its checks answered a second | The quiet key's p99 | Its generator's lateness |
|---|---|---|---|
| Absent, three runs | | 5.8, 6.6, 12.2 ms | 0.5, 0.3, 4.0 ms |
| No quota | 999,000 | 7.3 | 1.8 |
| `rate=50000` | 50,400 | 39 | 8.4 |

The quota holds its rate. The last row's generator was itself starved, so that p99 shows neither a cost nor a gain. Calls of thousands of checks were not timed.

Each of the dashboard's 16 queries returned data from a real Prometheus that scraped this node. It has not been opened in Grafana.
