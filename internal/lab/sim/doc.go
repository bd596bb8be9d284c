// Package sim tests the promises of the whole service under faults, in one process.
//
// Each seed runs five regions of real voters and nodes under testing/synctest, so time is fake, on a network
// in memory and on disks that drop unsynced writes. Clients write and check through gRPC while a seeded
// schedule of faults runs. Afterwards all that they sent and got is checked against the log and the reference
// evaluator, and the cluster must converge. Then the seed runs again, as the subtest "117-asking" for
// seed 117, with checks that copy no lists and so ask their owners.
// TestStorageSeeds runs it once more, with stores that merge all the time and faults that are aimed at them.
// TestSkeletonSeeds runs the even seeds with a mesh of groups that takes the skeleton through all its paths.
// TestVoterSeeds replaces voters, overrides them, and gives them old disks.
// TestClockSeeds gives a minority of the voters wrong clocks, beside demotions, swaps and restarts, and makes every kind of call.
// TestTermSeeds puts back copies of all disks from around a change of leader, and tries every token.
// TestUpkeepSeeds replaces and damages voters whose idempotency keys and audit trail are only on disk, and asks for both.
// TestCopySeeds moves voters, and runs copies of the whole cluster beside it.
//
//	go test ./internal/lab/sim -run .                          # a few seeds, which between them run every fault
//	go test ./internal/lab/sim -run . -first 100 -seeds 50     # seeds 100 to 149
//	go test ./internal/lab/sim -run . -first 117 -seeds 1 -v   # one seed, with its faults
//
// A seed fixes the cluster's shape, the faults, and each client's choices. It does not fix the order in which
// Go runs goroutines that are ready at one instant, so a failure that depends on that may need -count to recur.
package sim
