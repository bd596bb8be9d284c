# `m[k] == 1` with neither parameter named only `k` as missing

State: fixed.

Found by a model, in testing.

**How it showed.** A caller that supplied the one parameter that was named got `CONDITIONAL_PERMISSION` again.

**Cause.** Where both sides of an index are unknown, CEL reports only the key.

**Fix.** When a key is reported, so are the parameters of its container that the evaluation read and found missing.

**Cost.** A container is also named if it was read in a part that proved not to matter, while its key matters elsewhere.

**Test.** New cases in the table of evaluations in condition_test.go, which fail without the fix.
