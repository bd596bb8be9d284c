# In a flood, an edit of the key file shut out the tokens that a node knew

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** A comment was added to the key file during a flood of bad tokens, and all 20 streams of known tokens ended.

**Cause.** Each version of the file began with no verdicts, and a change of the issuer's keys voided them. Every token was then new, and the limit on verifying new ones was spent.

**Fix.** The verdicts outlast the file's version, and each names the version that made it. A token whose lapsed verdict was good is verified again whatever the limit.

**Cost.** None. Each known token is verified once more for each change, as before.

**Test.** `TestAKnownTokenOutlastsAnEditDuringAFloodButNotItsLine` fails without it. The script passes.
