# In a bucket, a part with the wrong time could not be taken again

State: fixed.

Found by an independent tester (a model), working on buckets.

**How it showed.** The part failed, stayed finished, and made every later part fail.

**Cause.** Parts were compared only after the manifest was written, and a bucket's objects are never removed to be written again.

**Fix.** A part is compared with the finished ones before its first file, and again before its manifest. If two that disagree write their manifests in the same moment, both still stay, and the backup needs a new prefix.

**Cost.** Two more listings for each part.

**Test.** `TestAPartThatCouldNotBeRestoredWithTheOthersIsRefusedBeforeItsRowsAreWritten` fails without it. The script passes.
