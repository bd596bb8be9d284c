# The status page does not ask again after a key that lacks `status`

State: fixed, but for a prompt that stays open for 15 s.

**Found by** an independent tester (a model), working on the page in a browser.

**How it showed.** After a valid key without `status`, every reload gave 403 with no prompt. Two smaller faults show if a key is revoked while the page is open. Cancel brings the prompt back every second, and a prompt that stays open for 15 s has the page say that a healthy node gave no answer.

**Cause.** The console answers such a key with 403, and a browser asks again only after 401. The page also goes on polling after a 401, and its timeout counts the time of the prompt.

**Fix.** A browser that opens the page with such a key gets 401, and the page stops polling after a 401. Scrapers still get 403.

**Test.** `TestABrowserIsAskedAgainAfterAKeyThatLacksStatus` and `console/testdata/status.js` hold the fix.
