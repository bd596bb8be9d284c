# A caveat's answer depended on the node's time zone

State: fixed. X66.

**Found by.** An independent tester (a model), working on the answers of checks.

**How it showed.** Nodes in UTC and in New York disagreed on `getHours("Local")`, and on the text of a time six months after a given one.

**Cause.** CEL uses `time.LoadLocation`, which knows `Local` and prefers the machine's files to those in the program. `time.Parse` attaches the
process's zone when the offset matches.

**Fix.** Zones are read only from a copy of the IANA database (2025c) in `condition/zoneinfo.zip`, so nodes with different files agree too. Parsed
times keep a fixed offset.

**Cost.** The program is 400 KB larger. A change to a zone's rules needs a new release, made after `go generate ./internal/model/condition`, and nodes
may disagree about that zone during such an upgrade.

**Test.** `TestTheProcessesZoneChangesNoAnswer` failed without the fix. The script passes.
