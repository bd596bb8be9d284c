# A backup hung up on the slow completion of an upload

State: fixed.

Found by an independent tester (a model), working on buckets.

**How it showed.** A completion that took 20 s, and sent a space each second, was cut off after 15 s, again and again.

**Cause.** A reply of unknown length got the time of an empty one.

**Fix.** Such a reply is given up only after 15 s of silence. A failed condition inside a reply of 200 is now taken for one, and not tried for five minutes.

**Cost.** None.

**Test.** `TestWritesSuitTheWaysOfOtherServers` fails without it, on a mock. The script passes, on its own mock. No such server has been tried.
