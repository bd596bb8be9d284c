# A filter read far more than it returned

State: fixed.

**Found by** an independent tester (a model), using Pemba as an application would.

**How it showed.** A filter of object, relation and user read all 500,000 members. One with no id read the whole type, for a second at 5 million relationships, and 155 of 200 such reads at once were refused.
Without a cursor, the rounds of a partial deletion grew from 16 ms to over 500.

**Cause.** A scan used a filter's fields only up to the first that was left out, and never sought again. Each round of a deletion began at the start.

**Fix.** [Filters](../filters.md) has the four changes, and their costs.

**Test.** `TestAFilterReadsLittleMoreThanItReturns` counts the bytes read for each shape. `TestARoundWithoutACursorGoesOnFromTheLastAndEndsWithNoMatchLeft` follows the rounds.
