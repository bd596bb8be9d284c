package witness

import (
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/verify"
)

// The violations, besides those of package verify.
const (
	NotLinearizable verify.Violation = "not linearizable"
	WrongExpiry     verify.Violation = "wrong expiry"
	WrongWatch      verify.Violation = "wrong watch"
	WrongError      verify.Violation = "wrong error"
	WrongTrail      verify.Violation = "wrong audit trail"
	Diverged        verify.Violation = "diverged"
)

// maxExamples is for each kind of violation.
const maxExamples = 3

// Result is what the witness saw and found.
type Result struct {
	// Answered and Refused count its calls by kind.
	Answered map[string]int `json:"answered"`
	Refused  map[string]int `json:"refused"`
	// Logged counts the writes in the log, from every client, and Unacknowledged those of them whose caller got an error.
	Logged         int `json:"logged"`
	Unacknowledged int `json:"logged_unacknowledged"`
	// Linearized counts the operations on registers that Porcupine put in order.
	Linearized int `json:"linearized"`
	// Relationships counts those that each node must hold at the end.
	Relationships int                      `json:"relationships"`
	Violations    map[verify.Violation]int `json:"violations"`
	Examples      []string                 `json:"examples,omitempty"`
}

// Refusal is a call that was unavailable or late.
type Refusal struct {
	What string
	// Region is empty for the Go client, which may use any.
	Region     string
	Sent, Done time.Duration
	// NeedsLog is set unless a node can answer the call during an election.
	NeedsLog bool
}

func (r Refusal) String() string {
	return fmt.Sprintf("from %.2fs to %.2fs, %s", r.Sent.Seconds(), r.Done.Seconds(), r.What)
}

func newResult() Result {
	return Result{Answered: map[string]int{}, Refused: map[string]int{}, Violations: map[verify.Violation]int{}}
}

func (r *Result) fail(kind verify.Violation, format string, args ...any) {
	if r.Violations[kind]++; r.Violations[kind] <= maxExamples {
		r.Examples = append(r.Examples, string(kind)+": "+fmt.Sprintf(format, args...))
	}
}
