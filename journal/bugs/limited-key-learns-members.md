# A key that is limited to types learns about other types

State: no fix that keeps answers exact. X20.

**Found by** earlier tests and a reading of the journal and documents.

**How it shows.** A key for `doc` shares a document with another application's group, and a check on that document then says who is in the group. An error says whether a type exists, and the check stream gives a name's slot.

**Why it stays.** The answer to a check must be the reference evaluator's, whoever asks, and the schema allows that share. Hiding the group's members would be a wrong answer, and behind an exclusion a wrong allow. Limiting which subjects a key may write would be a new feature, and would not hide groups that are already shared.
A subject may be of any type, so a check with one that exists must be answered. To hide which exist, a misspelt type would have to be answered too, with "no" in place of the error that every other key gets.
A slot is 12 bits of a keyed hash, which the Go client needs for routing. It says nothing about any relationship.

**Test.** `TestALimitedKeyLearnsNothingOfOtherTypes` is expected to fail.
