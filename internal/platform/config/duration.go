package config

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// Duration is a length of time, written as in Go or with days first: 90m, 7d or 1d12h.
type Duration time.Duration

var leadingDays = regexp.MustCompile(`^(?:([0-9]{1,5}(?:\.[0-9]+)?)d(?:ays?)?)?(.*)$`)

// UnmarshalText parses a duration. A number alone is refused, because its unit would be a guess.
func (d *Duration) UnmarshalText(text []byte) error {
	parts := leadingDays.FindStringSubmatch(strings.Join(strings.Fields(string(text)), ""))
	days, _ := time.ParseDuration(parts[1] + "h") // It is zero if there are none.
	rest, err := time.ParseDuration(parts[2])
	if err != nil && (parts[1] == "" || parts[2] != "") {
		return fmt.Errorf("%q is not a duration such as 90m, 12h or 7d", text)
	}
	*d = Duration(24*days + rest)
	return nil
}

// MarshalText writes the duration as Go does.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }
