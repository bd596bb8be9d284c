# A JSON import's message could pass the limit

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the limits.

**How it showed.** Messages of 16 to 20 MiB were imported, correctly, though the manual says that they get 400.

**Cause.** The size was tested before each read, so the last could pass it.

**Fix.** It is also tested once the message is whole.

**Cost.** Such a message is now refused.

**Test.** `TestAJSONImportsMessageStopsAtTheLimit` fails without the fix.
