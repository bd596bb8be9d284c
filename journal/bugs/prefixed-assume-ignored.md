# A node ignored relationships in `Grpc-Metadata-Pemba-Assume`

State: fixed. No release had it.

**Found by** a reviewer (a model), with curl.

**How it showed.** A check that assumed a ban under that name allowed. Through the proxy it was refused, with the wrong advice to finish an upgrade.

**Cause.** The manual gives only `Pemba-Assume`, and nodes read only that. But the prefix is grpc-gateway's usual way to send metadata, and Pemba's responses have it.

**Fix.** Nodes read both names.

**Test.** `TestAssumedRelationshipsCountUnderTheNameThatHTTPGivesToMetadata` fails without the fix.
