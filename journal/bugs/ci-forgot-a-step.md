# `.ci/run` failed by forgetting a step

**The fault.** A run ended with `wait: pid 22652 is not a child of this shell`, and failed, though no step was seen to.

**Cause.** The lint step ends some 17 minutes before the script waits for it. Meanwhile the tests use up all 32,768 process numbers, and bash forgets an ended child once another child of its own gets the same number. A script of four lines repeated that.

**Fix.** Each step leaves its verdict in a file, and a step with no such file has failed. The run also ends by naming the steps that failed, with their first failures.
