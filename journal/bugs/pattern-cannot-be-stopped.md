# Compiling a pattern could not be stopped

State: fixed. X38.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** 3,000 wide ranges under `(?i)` kept a core busy long after the check's client had gone.

**Cause.** Go's parser folds each letter of a range, and writes out repetitions, and takes no context.

**Fix.** It still cannot be stopped, so it is bounded: a pattern's length, the letters of its classes and its steps are counted first, and one past a
limit fails its caveat (`condition/pattern.go`).

**Cost.** A pattern is parsed twice. One that is stored and past a limit now fails the checks that depend on it.

**Test.** `TestAPatternThatWouldTakeLongToCompileIsRefused` failed without the fix. The script passes.
