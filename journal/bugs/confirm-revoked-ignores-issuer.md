# A revocation was confirmed while a node still accepted a leaked signing key

State: fixed.

Found by an independent tester (a model).

**How it showed.** The operator pointed `issuer ... jwks=` at a new key set, and missed one node. `pemba confirm-revoked --keep` succeeded, and a token that was signed with the leaked key then granted access through that node.

**Cause.** The digest covered only the words of the key's own line.

**Fix.** All that the claim rests on was listed, and each item now vouches or holds the confirmation back.

| Who gets in depends on | How it vouches |
|---|---|
| The line's secret or claims, calls and types | Its digest, as before |
| The signing keys of a `jwks` file | Each one that the node has in memory is in the operator's copy |
| Signing keys that are fetched | The address and the content of `ca` are the operator's, and the node has fetched since the command began |
| The signing keys that a node saves for its next start | They are those in memory. A save that fails is now repeated |
| Other lines, since a token that matches two is refused | The node has each that could overlap |
| A key file that cannot be read, or has a bad line | It cannot vouch. Such a node gave no key, and so passed, though the key came back with the file |

The command sends its own age, so no clocks need agree. Having it fetch the keys itself was rejected, since an operator's machine often cannot reach a cluster's issuer, and the answer would say nothing of a node that is cut off from it. The messages between nodes only gained fields. A node of version 7 has none of the new digests, so it holds back the confirmation of a line for tokens.

**Cost.** The command needs a copy of the `jwks` or `ca` file, and waits while an issuer is down or any key file has an error. Nothing changed on the path of a call.

**Not covered.** A node that is named with `--stopped` cannot be asked about its saved keys. The manual says to delete them.

**Tests.** `TestARevocationWaitsForAllThatDecidesWhoGetsIn` and `TestSigningKeysVouchOnlyIfTheyAreFreshAndSaved`. `TestEverySettingIsInTheTermsOrDecidesNothing` fails for any new field of a key, a rule or an issuer's settings until somebody has classed it.
