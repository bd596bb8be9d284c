# A removed key kept its access while the key file went on changing

State: fixed. 0d57b4c has it too.

**Found by** an independent tester (a model), checking a record of clients' requests.

**How it showed.** A key was removed, and a script went on adding other keys, one every 0.4 s. The removed key still wrote 15 s later, and the new ones did not work. Nothing was logged.

**Cause.** A node applied the file only when two reads, half a second apart, agreed. Nothing bounded that wait.

**Fix.** The read after the one that first sees a change is applied, whatever it holds.

**Cost.** A file that is rewritten in place again and again may be applied half written, so its later keys are refused for up to a second. A cut makes no new key. Renaming the file into place, as the manual says, avoids it.

**Test.** `TestARemovalTakesEffectWhileTheFileGoesOnChanging` fails without the fix. The tester's script passes.
