# After a halo's sweep, a check could follow another group than the one named

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** In a cell without room for the skeleton, teams were taken out of a busy department, so the halo swept. New groups were written just after. For up to a second their members were allowed what the removed teams had, and the teams' own members were denied.

**Cause.** A sweep raised the table's epoch and then freed numbers, bucket by bucket. An excerpt that was made in between had the new epoch and the numbers of objects that were about to be freed. New objects took those with no further rise. One search that found a number in that interval had the same hole.

**Fix.** The table itself raises the epoch, in the one place that uses a number again, if any has been freed since the last rise. So no order of a sweep's steps can matter. A search asserts that an excerpt's number still names its object.

**Not chosen.** A second rise at the sweep's end makes the script pass, but a number can be used again before that end. A rise for each bucket is sound, but would void every long search for as long as the freeing lasts.

**Cost.** If new objects are named while a sweep frees, the epoch rises more than once, and each rise has the searches under way walk instead. A sweep that no new object follows now voids nothing.

**Test.** `TestAnExcerptThatIsMadeDuringASweepNamesNoOtherObject` fails without the fix.
