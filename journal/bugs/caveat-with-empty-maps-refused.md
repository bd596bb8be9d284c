# Short caveats with a few empty maps were refused as too complex

State: fixed. The fix of X95 caused it.

**Found by.** An independent tester (a model), working on schemas and caveats.

**How it showed.** A loop over a table of roles with five `{}`, or five of `(has(m.k) ? m.k : {}).all(...)`, was refused. 0d57b4c accepted both.

**Cause.** Once any loop had a variable of a type yet to be inferred, every `{}` in the expression doubled the estimate.

**Fix.** A part that gives a scalar, outside any loop with such a variable, is measured by itself. The constant items of one list or map count as one
opening. `orValue` no longer passes for closing a type, which had let `dyn(x).orValue({})` get round the limit.

**Tried, or ruled out.** Taking `{}` for closed by a sibling is unsound: by CEL's source, a sibling with a type error leaves it open, and the checker goes on.

**Cost.** The estimate still errs on the high side where about five `{}` feed one loop through conditions, or are inside loops over one another.

**Test.** `TestEmptyListsAndMapsDoNotMakeACaveatComplex` failed without the fix, as did the `orValue` case of `TestTypesThatDoubleByInferenceAreRefused`. The script passes.
