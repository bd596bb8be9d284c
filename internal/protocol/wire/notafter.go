package wire

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// NotAfterHeader is the last time, in microseconds of Unix time by the log's clock, at which a call may make a change.
const NotAfterHeader = "pemba-not-after"

// TooLate is the reason of a call that is refused for its NotAfterHeader.
const TooLate = "NOT_AFTER_PASSED"

// maxNotAfter is in the year 5138. Nanoseconds are beyond it, and would otherwise pass for a limit that never comes.
const maxNotAfter = 1e17

// Until returns the log's time from which a call with these values of NotAfterHeader is late, or zero if it has none.
// The earliest value counts, since the Go client adds a limit of its own to its caller's.
func Until(values []string) (until tuple.Time, _ error) {
	for _, value := range values {
		notAfter, err := strconv.ParseInt(value, 10, 64)
		if err != nil || notAfter > maxNotAfter {
			return 0, fault.New(codes.InvalidArgument, "", "the header Pemba-Not-After is %.40q, and must be a whole number of microseconds since 1970", value)
		}
		if limit := tuple.Time(max(notAfter, 0)) + 1; until == 0 || limit < until {
			until = limit
		}
	}
	return until, nil
}

// AtLogTime returns the value of NotAfterHeader for a limit that was reckoned from the log's own time, as the Go client's is.
// Its plus sign says that it does not rest on the caller's clock.
func AtLogTime(notAfter tuple.Time) string { return "+" + strconv.FormatInt(int64(notAfter), 10) }

// AreAtLogTime reports whether every value of NotAfterHeader is from AtLogTime.
func AreAtLogTime(values []string) bool {
	return !slices.ContainsFunc(values, func(value string) bool { return !strings.HasPrefix(value, "+") })
}

// CheckInTime refuses a call with these values of NotAfterHeader if the log has reached a time that is too late for it.
// It also does so if checkTime doubts the log's time, which may then be hours behind the caller's clock.
func CheckInTime(values []string, logTime tuple.Time, checkTime func(tuple.Time) error) error {
	until, err := Until(values)
	switch {
	case until == 0:
		return err
	case logTime >= until:
		return fault.New(codes.DeadlineExceeded, TooLate, "this try was not saved: its Pemba-Not-After is %s, and the log's time is %s",
			(until - 1).UTC().Format(time.RFC3339Nano), logTime.UTC().Format(time.RFC3339Nano))
	}
	if doubt := checkTime(logTime); doubt != nil {
		return fault.Unavailable("this try was not saved, since it has a Pemba-Not-After and the log's time is in doubt: %v", doubt)
	}
	return nil
}
