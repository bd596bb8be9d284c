# An issuer that could never work left status clean

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** With a misspelt `jwks` file every OIDC caller was told to try again, for ever, and status found nothing wrong.

**Cause.** A failed fetch gave only one warning in the log.

**Fix.** An issuer for which no signing key is known, after a fetch has ended, counts as an error of the key file. Status, the metric and its alert report it. The node still starts, since the cause may be an outage, and its other callers should not wait for that.

**Cost.** None.

**Test.** `TestAnIssuerWithoutSigningKeysIsAnErrorOfTheKeyFile` fails without it. The script passes.
