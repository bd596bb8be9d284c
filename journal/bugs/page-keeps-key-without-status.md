# The status page does not ask again after a key that lacks `status`

State: open, with no attempt yet.

**Found by** an independent tester (a model), working on the page in a browser.

**How it showed.** After a valid key without `status`, every reload gave 403 with no prompt. Two smaller faults show if a key is revoked while the page is open. Cancel brings the prompt back every second, and a prompt that stays open for 15 s has the page say that a healthy node gave no answer.

**Cause.** The console answers such a key with 403, and a browser asks again only after 401. The page also goes on polling after a 401, and its timeout counts the time of the prompt.

**A fix to try.** Challenge a request for the page itself, and stop polling after a 401. Scrapers should still get 403.

**Test.** `TestABrowserIsAskedAgainAfterAKeyThatLacksStatus` is expected to fail.
