# Imports kept a refill from ending

State: fixed.

**Found by** an independent tester (a model), working on storage.

**How it showed.** Over a narrow link, with an import every 10 s, a refill of 40 s had not ended after 150 s.

**Cause.** The copy filled the link, so each import left the node behind. That threw away the transfer in progress. And the finished slots were mended only after the whole copy.

**Fix.** A slot that misses an import while it is being copied keeps its copy, and is mended like any other. The copy gives way to mending once it has had 7.5 s. The script's refill now takes 110 s.

**What is left.** The node still misses those imports, so its finished slots come and go until the copy ends. Others answer for them.

**Test.** `TestACopyIsKeptThoughItMissesEveryImport` fails without the fix.
