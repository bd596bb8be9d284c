package pace

// Class is a kind of work. Each has a row in the table of rules.
type Class uint8

// The classes. Their numbers travel between nodes, so a new one goes last.
const (
	// Reads are scans, exports, lookups and audits.
	Reads Class = iota
	// Checks are those that end in one short pass.
	Checks
	// LongChecks are the passes that take longer, and large bulk checks.
	LongChecks
	// Writes include deletions, and the scans behind preconditions.
	Writes
	Imports
	Watches
	// Upkeep is what a node does for itself that checks do not miss yet, such as saves and most merges.
	Upkeep
	// Urgent is upkeep that the log waits for.
	Urgent
	// Unhurried is upkeep that has plenty of time, such as the merges of a steady flow of writes.
	Unhurried
	// Healing is upkeep for want of which checks are dearer, on this node or on the one that asks.
	// A saturated node that delayed it would stay saturated, so it refuses checks instead.
	Healing
	classes
)

// rule says how a class shares the processors.
type rule struct {
	// exempt work never waits.
	exempt bool
	// inSpells has exempt work take turns with checks, where there is one thread.
	inSpells bool
	// startsAtOnce spares a call the wait for its first slice.
	startsAtOnce bool
	// oldestFirst has long jobs end one after another. Otherwise they take turns.
	oldestFirst bool
	// inStep has all jobs take equal turns, whatever each has used, so that they stay close enough to share what they read.
	inStep bool
	// matchesAllKeys gives the class as much time as all keys together. Otherwise it shares its key's time.
	matchesAllKeys bool
	// guaranteed work has guaranteedShare of the cores, whatever checks need. It must be inStep.
	guaranteed bool
	// leastCores is the least that Governor.Cores allows the class, on a node so small that leastShare is less.
	leastCores float64
	// mostShare, unless it is zero, is the part of a busy node's cores that one worker may take, though more are idle.
	mostShare float64
}

// rules is the whole policy. The rest of the package is mechanism, and names no class.
var rules = [classes]rule{
	Checks:     {exempt: true},
	Urgent:     {exempt: true, inSpells: true},
	LongChecks: {},
	Reads:      {oldestFirst: true},
	Watches:    {inStep: true},
	Imports:    {},
	Upkeep:     {matchesAllKeys: true},
	Healing:    {matchesAllKeys: true, inStep: true, guaranteed: true},
	// All nodes follow one log, and so merge at the same moments. If that took all their idle time, a process that
	// shares their machine, such as a voter, would find none, and the kernel would give it the time of checks.
	Unhurried: {matchesAllKeys: true, mostShare: 1.0 / 8},
	// Every node follows all of the log, so a small one must not hold the cluster's writers to less than a larger one would.
	Writes: {startsAtOnce: true, oldestFirst: true, leastCores: 1.0 / 3},
}

// Owner is whom work is charged to. Keys share the time equally, and each key's classes share its part equally.
type Owner struct {
	Class Class
	// Key is the name of the key that asked. It is empty for upkeep, and where the key is not known.
	Key string
}

// rule is the one way into the table, so a row for a single key would be found here too.
// A class that only a later release knows is treated as the first.
func (o Owner) rule() *rule {
	if o.Class >= classes {
		return &rules[0]
	}
	return &rules[o.Class]
}
