# A status that does not flatter

## Lag

Each region's lag was measured from the head of the node that surveyed it, so a region that was 3 s behind as a whole showed 0 ms.

| Option | Trouble |
|---|---|
| The node's wall clock against its newest record | Wrong with any skew. It remains as the metric, where the alert says so |
| The age of the node's freshness proof | Needs no second party, but a healthy node shows the 250 ms between probes plus a trip to a majority |
| The surveyor asks the log for its head first | The answer comes over the same slow link as the records, by when they have arrived |
| Compare with the newest head of any voter or node | Answers are up to 2 s apart when a contact is silent, so the earliest looks behind |
| The same, less the time by which the other answered later | Chosen. It uses the log's times and the gatherer's clock only |

On an idle log, a tick that has reached one region and not the next would read as 500 ms. Being one record behind therefore counts as
nothing. The figure errs low for a region that is asked last, by the time that reaching it took.

## Advice

Three sentences were fixed text that was true only of the usual cluster. Each is now computed:

- **Cover** comes from the slots that fresh owners report, for the region and then for all regions. Counting cells would be wrong
  with a dead node in each.
- **Whether an outage ends by itself** comes from each voter's own recovery verdict.
- **Safe to stop** was first a count of working voters. That calls the leader safe to stop when it is the only link between two others, so it
  now asks whether some other voter is in touch with a majority that keeps up. The test restarts a voter in seven shapes and
  compares what happens with what was foretold.

## When the asker is the one at fault

A node whose links lagged 1.6 s called every voter down, since it gives each 1.5 s.

| Option | Trouble |
|---|---|
| Wait longer | Every status and scrape is then slow while a voter is silent, and a longer lag misleads as before |
| Trust the node's freshness | That outlasts a real loss of the majority by 4.7 s |
| See whether records arrived during the wait | Chosen. Only a working log sends them, however late |

## When to name the override

Each voter's own verdict is "wait" from its start until it has heard the others, so status advised a command that can lose writes a second before
an ordinary recovery. A delay alone does not cure that: three voters may have waited for minutes when the fourth returns. So status applies the recovery rule
itself, to what all the voters that answer it say, and holds back while any has just started.

## The p99

Interpolating in the bucket from 100 to 300 ms gave 298 when no check took over 142. Clamping to the slowest call would still be wrong beside one outlier.
Each bucket is now counted in 16 parts, still with one atomic addition, and the figure is the start of a part.

## From inside a region that lags

This section describes the code in commit 3be771b, and its figures are of that code. [The bug's file](bugs/status-untrue.md) says what the product took from it.

A report gave each voter 1.5 s. From a region whose links lag 3 s none answered, so it said "0 voters of 3 work". The earlier remedy noticed that
records still arrived, but in the first 3 s none do, and it then replaced the whole report by one sentence, which hid a dead neighbour.

No test on silence alone can tell slow links from a dead log, so the report now waits: up to 7 s for a majority of voters, and the usual 1.5 s if a
majority answers sooner. It then has the true leader and revision, and the delay itself is the finding. A silent node counts as down only if another process
of its region answered promptly; otherwise it is "unknown", and is named as such. Asking every node again with a longer limit was weighed, and not built:
three trips of 3 s in a row would pass the page's own timeout. The cost is that a report takes 7 s when most voters are frozen.

An election was called an outage because a voter without a leader does not count as serving. It is now an election if a majority of such voters are in touch with one of them.
