# With an even number of votes, two processes at one address can split the log

State: open. No rule can close it and still let a voter restart among an even number with the rest of a bare majority.

**Found by** the search of the voter's life, while [a replaced voter that counted again](replaced-voter-counts-again.md) was being fixed.

**How it shows.** A voter is cut off, and its host name is pointed at a replacement while it still runs. Another voter then starts with an empty or old disk, on the old one's side of the cut, where the name still leads to the old process.
Those two go on without the writes that the replacement acknowledged. They begin an epoch, so the tokens of those writes are refused.

**Cause.** Only the address tells a replacement from a restart. [The argument](../even-votes.md#no-rule-has-both) shows that the voters' messages cannot.

**Test.** `TestTwoProcessesAtOneAddressNeverSplitAnEvenNumber` is expected to fail.
