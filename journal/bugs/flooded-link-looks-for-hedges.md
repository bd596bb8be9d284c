# A link looked through all its checks after each late message

State: fixed.

Found by a developer (a model), in a flood.

**Cause.** A link whose node is behind looks for another owner for each pending check, under its lock. In a flood no other keeps up, and it looked again after each acknowledgement. With 10,000 checks and four nodes, one look took 0.56 to 0.66 ms on a crowded machine.

**Fix.** It first asks whether any node at home keeps up, which took 0.2 to 0.3 µs, and it stops once it has no credit for hedges. What that gains a whole flood was not measured.

**Test.** None, since no result changes. The tests of hedging cover the cases in which a look is needed.
