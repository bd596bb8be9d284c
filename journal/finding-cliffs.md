# Finding cliffs by counting steps

## The problem

Five schemas from public reports each made a call cost as much as its larger side, and no test had noticed. The random cases are too small to show a cost, and the benchmark has only the shapes that we thought of.

## The generator

`randomcase.GenerateSkewed` takes a random schema and a small graph, which have every construct of the language. It picks one form of one relation, and hangs new objects from one anchor by it: above or below, flat or as a tree.
So only one side of any call grows. `Cliff` grows that tenfold, and reports a call whose steps grew over three times as much as what they should follow.
Checks count a pass's steps. Lookups, covers and grants count reads, rows and checks. Each package runs a dozen seeds in CI, and takes more with a flag:

    PEMBA_TESTS=all go test ./internal/storage/skeleton ./internal/query/lookup -run 'SmallerSide|CostNoMore' -skews 500
    go test ./internal/query/cover ./internal/query/grants -run 'NoMoreThanTheData' -seeds 2400

**A wrong guess:** that any relation would do. With the relation and the checks drawn evenly, 300 cases completed only 258 climbs, since few checks passed what had grown. Arrows now weigh more, and checks begin at the anchor.

## What it found

| Call | Cases with a cliff | Cause | Now |
|---|--:|---|---|
| A check | 21 of 500 | Nearly all had `self` somewhere below, which made a set one that no climb could serve | Mended. The subject's own object is a seed of the climb |
| A check | One of those | Each search of a tree of conditional groups left two ways, which was too few to pay for a climb | Mended. The ways of all searches add up |
| LookupSubjects | 101 of 300 | It read every set below the resource, however few subjects there were | Mended by [a census](hurried-lookups.md), but for usersets, wildcards and `self` |
| A first page of LookupResources | 12 of 300 | The subject reaches many objects of the very type that is listed, and they lead to no result. So the walk and the census are both long | Open. A census of only the relations that lead to the permission would mend some, but has every node pass over the whole type |
| A cover | 10 of 200 | It reads all that the subject reaches, and has no census | Open |
| Grants | 44 of 200 | They read every object below the resource, up to their limit of 200,000 steps | Mended by [a survey](#grants-from-below) where the type has few grants. The 44 were not counted again |

So the tests hold covers and grants only to the size of the data. In 400 cases each, neither grew faster than that.

After the two fixes, checks had 2 cliffs in 1,500 cases. One is `.all()` over thousands of links that hold or have expired, which must all be read.
The other descends a tree of conditional links, whose conditions cost 16 steps each, and stays just under the 1,024 links at which the skeleton is asked for the way up.

## Grants from below

A list of grants now races a *survey*, which reads every relationship that could be a grant and climbs the arrows from those. The survey is first tried after 2,048 steps, and gets half of what the walk has cost.
If it ends, the same walk runs again on its rows alone, so the two ways cannot differ in terms or order. One grant below 20,000 spaces takes under 2,000 reads and rows, where the walk read them all or, below one parent, stopped at the first 1,000.

The survey reads the grants of all tenants, so it helps a catalogue and not a store of many catalogues.

A census for covers was not built. Every wide cover would pay for some scans of the whole cell, and covers are meant for types with many objects, where it would give up.

## What it cannot see

Steps leave out what one step costs. The decoding of 30,000 expiring shares was one step, and has a test that counts allocations. The generator also grows no schema, and never both sides at once.
