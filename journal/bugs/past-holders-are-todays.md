# The command for "who was allowed last Tuesday" listed today's users

State: fixed.

Found by an independent tester (a model).

**How it showed.** With a time outside the history, the manual's example listed a user who had only just been given access, and exited with 0.

**Cause.** `"$(pemba token --at ...)"` is empty when the command fails, and `zed` takes an empty token for none.

**Fix.** The examples stop at the failure. Scripts that were copied from the old manual are safe too, since any failure of the command, even of its flags, prints `no:token`, which every call refuses.

Every other substitution in the manual was read, and the doubtful ones were tried.

| Example | When its command failed | Now |
|---|---|---|
| The guide's schema, from `jq -Rs` | A missing file wrote an empty schema | It stops |
| `zed --token "$(kubectl create token ...)"` | `zed` could fall back on its saved key, and so seem to prove the line | It stops |
| The guide's `Idempotency-Key` | `curl` left the header out | It stops |
| Tokens from `jq`, secrets from `openssl`, `--read-at`, `Pemba-Not-After` | The value is refused, or gives no access | Unchanged |

**Cost.** A script that tests for empty output in place of the exit status goes on to a call that is refused.

**Test.** `TestAFailureLeavesNothingThatPassesForNoToken`.
