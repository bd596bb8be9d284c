# A rounded id missed digits in a map's key, or inside a longer string

State: fixed. It was left by [the fix for imported ids](import-rounds-large-int.md).

**Found by** an independent tester (a model), working on that fix.

**How it showed.** An imported ban had `{"x": 76561197960287940}`. With `string(x) in y` and that id as a key of `y`, or with `"steam:" + string(x) == y`, the banned user was allowed.

**Cause.** The search for the number's digits skipped keys, and parsed only whole strings.

**Fix.** At first it looked at keys too, and at every stretch of digits in a string. That search is gone, since [no caveat now reads such a number](import-rounds-large-int.md).

**Test.** Three cases of `TestNoConditionReadsAStoredNumberThatMayHaveBeenRounded`.
