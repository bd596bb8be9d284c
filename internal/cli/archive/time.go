package archive

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

var isoSpelling = strings.NewReplacer(" UTC", "Z", "T", " ", " +", "+", " -", "-")

// ParseTime reads a time in ISO 8601, or as databases print it. One that names no zone is in the given one, or else is an error.
func ParseTime(text string, zone *time.Location) (time.Time, error) {
	plain := isoSpelling.Replace(text)
	for _, local := range []string{"2006-01-02 15:04:05", "2006-01-02 15:04", "2006-01-02"} {
		for _, offset := range []string{"Z07:00", "Z07", "Z0700", "Z07:00:00"} {
			if t, err := time.Parse(local+offset, plain); err == nil {
				return t, nil
			}
		}
		if _, err := time.Parse(local, plain); err == nil && zone == nil {
			return time.Time{}, fmt.Errorf("%q %w", text, errNoZone)
		} else if err == nil {
			return time.ParseInLocation(local, plain, zone)
		}
	}
	return time.Time{}, fmt.Errorf("%.60q is not a time such as 2030-01-31T09:30:00Z or 2030-01-31 09:30:00+01", text)
}

var errNoZone = errors.New("has no time zone; add one, such as Z or +01:00")
