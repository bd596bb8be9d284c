# On Ceph's gateway a backup failed, and blamed another program

State: fixed.

Found by an independent tester (a model), working on buckets.

**How it showed.** A mock that compares `If-Match` only without quotes, as Ceph's gateway is reported to, refused the first rewrite.

**Cause.** The ETag was sent as the server had given it, in quotes.

**Fix.** If a server refuses the very version that it then says it has, the write is repeated without the quotes, and so are all later ones. It is still conditional. Always leaving the quotes out was not chosen, since the RFC asks for them.

Nothing checked that a server honours the conditions at all. Taking the lock now makes one write of each kind that must be refused, and a server that accepts either is refused itself.

**Cost.** Two requests for each lock.

**Test.** `TestWritesSuitTheWaysOfOtherServers` fails without it, on a mock. The script passes, on its own mock. No such server has been tried. `TestAServerThatIgnoresConditionsIsRefused` has the check.
