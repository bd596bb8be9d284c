# A key file that was cut short gave a key that could be guessed

State: fixed. X18.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** A file that was cut six characters into its last secret started a node that took those six as the key. In hexadecimal that is 24 bits.

**Cause.** A secret with nothing after it was believed from six characters on, a bound that had been chosen to suit the tests' short secrets.

**Fix.** The bound is 24 characters, which leaves a random part too long to guess after a short plain prefix. Shorter secrets still work if their line is ended. A beginning of any secret that the node has seen is refused at any length.

**Tried and dropped.** Requiring a final newline would catch every cut, but secret stores and editors often save files without one.

**Cost.** A file that ends in a shorter secret with no newline now keeps a node from starting, with a message that says to end the line. A secret whose first 24 characters are all plain words is still not protected.

**Test.** `TestNoCutOfTheFileMakesANewKey` cuts a file at every byte, and fails without the fix.
