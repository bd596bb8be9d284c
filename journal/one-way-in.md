# One way in

## The problem

A check was admitted in four places and a write in three, and each place repeated the rules by hand. Comparing them showed what each had left out:

| Path | Left out |
|---|---|
| The fast write path | Quotas, so a key with any quota went to the handler. The client's clock header. The log of slow calls. Counting a call that was refused while it waited for memory |
| Inline bulk checks | `concurrency`, so such a key went to the handler |
| Hand-overs | A caller, so three functions asked whether a call had been handed over |
| Deprecated calls | Nothing, but only because the rules for keys and quotas named both types of message |

`api.Server` had 132 methods, and each could reach every part of the node.

## What we built

`call.admit` finds the key, compares the node with what the client expects, picks the snapshot of a request that can start at once, and charges the quota. For a handler it also adds the governor and the assumed relationships.
`call.release` gives the quota back, looks at the key again if the call has waited, and counts, logs and traces the call. A path fills in a `call` and does its work between the two.
A test reads the package's source, and fails if another file uses the keyring, a quota or `proved.Now`. Another counts the allocations of a fast path's admission, which are none.

`Server` now assembles seven services and has 9 methods. The largest type is `snapshots`, with 21.

## Choices

- **A fast path gives `admit` the request that it has scanned.** It must be able to decline without a charge, since the handler will charge. We considered a refund, and passing an admitted call on to the handler, and built neither.
  A refund lets a declined call cause another's refusal. The port may refuse a handler for lack of memory, and the charge would then need a second way back.
- **Each check on a stream is a call.** That costs about 250 instructions. Admitting a message as one call would save those, but each of its checks has its own token and its own refusal, so it would need a second function for them.
- **`front.Call.Go` always runs its function.** It used to skip the function when the wait for memory failed, which would now have leaked a place in the key's quota.
- **Deprecated calls have their successors' handlers.** We compared the field numbers of the messages: they differ only by `with_tracing` and `debug_trace`.

Three things are still outside the two functions. The port opens a call's memory grant, since it pays before it has a request.
A handler waits for its snapshot after admission, since only the decoded request names it. Checks on a stream hold no charge, and are counted and reported by their message.
So a log of decisions has three places to hook: `call.reportEnd`, `checkService.checkAll` and `streamBatch`.

## What failed

We first had the fast paths call the handlers' validators as they were, and guessed that this would cost little. It cost 790 instructions a check, because each id was read twice and each field's error passed through a list.
`validateCheck` now accepts the usual check in one pass, and calls those validators only to say what is wrong. So the rule is still spelt out twice, though in one function.
Assigning a whole `call` for each check cost another 130 instructions, so a reused call now keeps what does not change.

## Measured

The machine had no hardware counters, and was busy. So we counted a node's instructions with Cachegrind, under `pemba bench` with 20,000 tuples, and divided them by its requests.
The table counts the packages that admission touches: `api`, `auth`, `methods`, `meter`, `tuple`, `token` and `schema`. Those counts repeat within about 4%.

| Instructions a request | Before | After | The whole process, before and after |
|---|--:|--:|--:|
| A single check | 2,266 | 2,478 | 29,300 and 29,800 |
| A check on a stream | 1,665 | 1,919 | 13,700 and 14,000 |
| A check in a bulk call of 100 | 1,099 | 1,045 | 13,100 and 13,100 |
| An update of a write | 5,989 | 6,096 | 86,300 and 86,600 |
| The same, under a quota that is never reached | 7,493 | 6,220 | 116,600 and 87,800 |

The split by itself changed a check on a stream from 1,648 to 1,653. These are four alternating runs of 4 s on two cores, and a sample of each run's answers was verified:

| The node's CPU time | Before | After |
|---|---|---|
| 150,000 checks a second on streams, µs a check | 2.90, 3.35, 2.99, 3.39 | 3.31, 3.15, 3.49, 3.36 |
| 50,000 single checks a second, µs a check | 8.89, 9.24, 8.54, 7.61 | 9.13, 8.68, 9.05, 8.63 |
| 8,000 writes a second under a quota, cores | 1.23, 1.11, 1.15, 1.07 | 0.72, 0.78, 0.70, 0.75 |

So a check takes up to 2% more instructions, which these timings cannot tell from noise. A key with a quota pays a third less for its writes.

## Lines

We expected the code to shrink, and it did not. These counts leave out tests.

| Change | Added | Removed |
|---|--:|--:|
| Splitting `Server` | 414 | 267 |
| `admit` and `release`, with their tuning | 788 | 701 |
| Deprecated calls | 49 | 109 |
| One lookup of an anonymous client's key, and one table of Pemba's own services | 84 | 112 |
| All | 1,335 | 1,189 |

The split's 147 further lines are the declarations of its types, and their assembly. The rest comes out even: the copies of admission were short, because each left something out.

## Details that the manual leaves out

- A handler decodes its request only after admission. A fast path scans the request first. A call that a peer hands over has already been judged and charged by that peer.
