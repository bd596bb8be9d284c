# The gateway acknowledged a write whose body it had dropped

State: fixed. X78.

**Found by** an independent tester (a model), working on the gateway.

**How it showed.** With curl's default content type and `X-HTTP-Method-Override`, a revocation got a token and changed nothing. Enum numbers that are not defined were accepted.

**Cause.** grpc-gateway read the body as a form, and took what was left for an empty request.

**Fix.** That reading is off. A change with no body is refused, however it lost it, and so is an enum number that is not defined.

**Test.** `TestABodyIsNotTakenForAForm` and `TestHTTP` fail without the fix. The script passes.
