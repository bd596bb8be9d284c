//go:build !pemba_invariants && !race

package invariants

// Enabled says whether this build checks invariants. They catch mistakes such as a kept string that has been reused,
// and are off because they slow the hot paths. Turn them on for tests and fault runs. See journal/check-path.md.
const Enabled = false
