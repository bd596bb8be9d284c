# A way in from OpenFGA

## The problem

A team on OpenFGA had to rewrite its model, tuples and tests before it could try Pemba, and could not tell whether the rewrite gave the same answers.

## Choices

- **A wildcard in a userset.** OpenFGA allows `team#member` where `member` takes `user:*`, and our schema language refuses it. We expected to refuse such models. But the rule covers only usersets of relations, so the translation puts a permission in front.
- **A cycle under `but not`.** Refusing every model that could have one would refuse any ban on nested groups. So the tuples are searched, and the manual warns of later ones.
- **`ipaddress`.** The two differ on IPv4 addresses in IPv6 form, which depends on requests alone. Refusing it would refuse the commonest kind of condition, so each such parameter is named in a note. `uint` differs only in expressions that OpenFGA does not compile.
- **Names** that are legal here keep their spelling, even if another would be mapped to it first. So an unchanged call never reaches another relation.

## How it was checked

The example store passes `fga model test`, built on OpenFGA 1.10.4, with the same 18 assertions. We also made 150 random stores, with unions, intersections, exclusions, arrows, wildcards and cycles, and 20 checks each.
Three were refused for a cycle under `but not`. On the other 147, OpenFGA agreed with all 2,940 answers, of which 747 allow. That comparison is not in the test suite, since it needs OpenFGA's program.

## What it costs

OpenFGA's parser and types add 3.6 MB to a binary of 71. Their initialization allocates 6.8 MB in every process, and took 23 ms on a busy machine. A second binary would avoid that, but the product is one.
