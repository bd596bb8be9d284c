# `pemba validate` skipped what followed an empty YAML document

State: fixed. X86.

**Found by.** An independent tester (a model), working on the operator's tools.

**How it showed.** A file with failing assertions after two `---` lines passed.

**Cause.** The loader looked at only one further document.

**Fix.** It reads to the end of the file, and refuses any further document that is not empty.

**Test.** A case of `TestMistakesAreNamed` failed without the fix. The script passes.
