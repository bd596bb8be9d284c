# Copies of lists escaped a caveat's limit on memory

State: fixed. It is a part of X96 that the first fix missed.

**Found by.** An independent tester (a model), working on schemas and caveats.

**How it showed.** One check of a 380-byte caveat that kept many results of `optional.unwrap` grew a node to about 1 GB.

**Cause.** Only `+`, `string`, `bytes` and literals were counted. `optional.unwrap` and `unwrapOpt` copy a list. So does a literal of one of
protobuf's messages, such as `google.protobuf.ListValue{values: l}`, which counted as one item.

**Fix.** All three count for what they copy. The library's other functions give a scalar, or pass on or wrap a value that exists.

**Cost.** A caveat that holds over 16 MiB of such copies now fails.

**Test.** `TestEveryCopyOfAListIsCounted` failed in all four cases without the fix. The script passes.
