# Two kinds of sound token could not be used

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** A token with a space in its header was taken for a wrong secret. An issuer whose name is not a URL could have no line.

**Cause.** A token had to begin with `eyJ`, and an issuer's line had to have `://`.

**Fix.** A text with two dots, whose first letter can encode a brace or white space, is a token too. A line is an issuer's if it has `jwks=` and its second word is no access, so a key that is named `issuer` still works.

The same reading showed that `sub=*` passed the rule that a line must name a second claim. A bare `*` no longer counts.

**Cost.** A key file whose only other claims are `*` is now refused, and the changelog has that step.

**Test.** `TestUnusualTokensAndKeysThatTheRFCsAllowAreAccepted` fails without it. The script passes in both forms. `TestALineThatCouldLetInTooManyGivesNoKey` has the `*`.
