# An OpenFGA store that was cut short imported as whole

State: fixed. I16.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** A store of 18 KB that ended in `doc:12` for `doc:12345` imported, and granted access to the wrong document. A cut model could lose its `but not`.

**Cause.** The importer saw only the translated rows, which always end in a newline.

**Fix.** Every file of a store is held to the rule for imported files: from 4 KiB on it must end in a newline, or in whole JSON.

**Cost.** A large file that was typed may need a last newline.

**Test.** `TestAFileThatIsCutInsideALineIsRefused`.
