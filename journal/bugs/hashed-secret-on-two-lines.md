# One secret could be on two lines, if one had its hash

State: fixed.

Found by an independent tester (a model).

**How it showed.** `report check SECRET` and `deploy read-write sha256 HASH` were accepted together. Once `report` was revoked, its holder could write.

**Cause.** Plain secrets were compared with plain ones, and hashes with hashes.

**Fix.** All secrets are compared as hashes, that of `--key` too.

**Cost.** A node whose file has such a pair no longer starts, as the manual always said.

**Tests.** `TestBadFileIsRefusedWithoutQuotingIt` has both orders, and `TestAHashedLineCannotRepeatTheDirectKey` has `--key`.
