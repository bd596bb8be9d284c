# A cover under a huge ban was inexact for a subject with many folders and few resources

State: fixed. de224f49 has it, as part of [cover-inexact-below-limit](cover-inexact-below-limit.md).

**Found by** an independent tester (a model), trying the second fix of that.

**How it showed.** Ana was banned above 1.9 million folders, and saw 60,000 others with one document each. On a small node her cover was inexact, and said so.

**Cause.** The listing of her own resources counted the relationships on the way against the limit of 100,000, and not the resources. The first fix had removed the same mistake for bans.

**Fix.** Both use one function, `listFew`.

**A second cause.** That listing walked down her folders once more, so with very many they did not fit twice. A walk now starts from any set that the call has already listed.

**Test.** `TestABanOverVeryManyFoldersIsExactForASubjectWithManyFoldersAndFewDocuments` fails without either fix.
