# The text "false" turned TLS off in the package for Node.js

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** `plaintext: "false"`, as read from the environment, sent the key in the clear. `session(a, b)` dropped its second token.

**Cause.** The client checked the names of its options, but not their types. `session` did not count its arguments.

**Fix.** `plaintext` must be a boolean and `timeoutMs` a number, and `session` refuses a second argument.

**Cost.** A program that gave such an option as text must convert it.

**Test.** "a call sends all that it was given, or is refused at once", in `clients/node/test/client.test.ts`.
