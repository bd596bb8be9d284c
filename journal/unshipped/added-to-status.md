# Additions to journal/status.md


## From inside a region that lags

A report gave each voter 1.5 s. From a region whose links lag 3 s none answered, so it said "0 voters of 3 work". The earlier remedy noticed that
records still arrived, but in the first 3 s none do, and it then replaced the whole report by one sentence, which hid a dead neighbour.

No test on silence alone can tell slow links from a dead log, so the report now waits: up to 7 s for a majority of voters, and the usual 1.5 s if a
majority answers sooner. It then has the true leader and revision, and the delay itself is the finding. A silent node counts as down only if another process
of its region answered promptly; otherwise it is "unknown", and is named as such. Asking every node again with a longer limit was weighed, and not built:
three trips of 3 s in a row would pass the page's own timeout. The cost is that a report takes 7 s when most voters are frozen.

An election was called an outage because a voter without a leader does not count as serving. It is now an election if a majority of such voters are in touch with one of them.
