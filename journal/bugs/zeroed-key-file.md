# A key file whose end was zeros gave a key that could be guessed

State: fixed. It had no number.

**Found by** an independent tester (a model), as a lead, and shown by the test below.

**How it showed.** After a crash, a file can have its whole length with zeros where its end was never written. The zeros counted as a part of the last secret, so it was not [too short to believe](cut-key-file.md).
A bearer token cannot hold zeros, but a password in basic authentication can. If the whole secret was lost, the key was a row of zeros.

**Fix.** A line with a zero byte is a bad line. That costs nothing, since no client could send such a secret as a token.

**Test.** `TestNoZeroedEndOfTheFileMakesANewKey` fails without the fix.
