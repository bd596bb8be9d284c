# A key that was replaced under its id refused every new token for a minute

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** New tokens got 401 until the next periodic fetch.

**Cause.** A key counted as known if any key had its id. A wrong signature woke no fetch.

**Fix.** A token that no known key has signed is treated alike, whatever its id: it gets `UNAVAILABLE` until the issuer has been asked again.

**Cost.** A forged token is first told to try again, as one with a forged id already was. The issuer is still asked at most once a second.

**Test.** `TestAKeyThatIsReplacedUnderItsIDIsFetchedAtOnce` fails without it. It also holds the two final refusals that `TestATokenGetsTheKeyOfItsClaimsOnlyIfItIsSound` expected at once. The script passes.
