# AuthZEN refused an unknown key with 403, and a 401 named no scheme

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** The standard gives 401 for credentials that are not valid, and 403 for a caller that is known but not permitted. The header `WWW-Authenticate` of every 401 held the error's message.

**Cause.** AuthZEN's paths shared SpiceDB's codes, and grpc-gateway's default for that header.

**Fix.** On those paths an unknown key gets 401. Every 401 of the API has `WWW-Authenticate: Bearer realm="Pemba"`.

**Cost.** A program that looks for 403 from AuthZEN to notice a wrong key must look for 401.

**Tests.** `TestACallWithoutAKeyIsToldTheScheme`, and the row for a wrong key in AuthZEN's test of access.
