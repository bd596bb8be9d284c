package wire

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ParseTimeout reads a grpc-timeout header. Zero means none, as does one of more than a year.
func ParseTimeout(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	unit := strings.IndexByte("HMSmun", text[len(text)-1])
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	switch {
	case unit < 0 || err != nil:
		return 0, fmt.Errorf("the grpc-timeout header %q is malformed", strings.Clone(text)) // The text can then stay on its caller's stack.
	case time.Duration(count) > 365*24*time.Hour/units[unit]:
		return 0, nil
	}
	return max(time.Duration(count)*units[unit], 1), nil
}
