package wire

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/tuple"
)

func TestNotAfter(t *testing.T) {
	const logTime = 1_800_000_000_000_000
	for name, c := range map[string]struct {
		values []string
		want   codes.Code
	}{
		"none":                   {nil, codes.OK},
		"the log's time":         {[]string{"1800000000000000"}, codes.OK},
		"just before":            {[]string{"1799999999999999"}, codes.DeadlineExceeded},
		"zero":                   {[]string{"0"}, codes.DeadlineExceeded},
		"seconds":                {[]string{"1800000005"}, codes.DeadlineExceeded},
		"nanoseconds":            {[]string{"1700000000000000000"}, codes.InvalidArgument},
		"empty":                  {[]string{""}, codes.InvalidArgument},
		"a date":                 {[]string{"2030-01-01T00:00:00Z"}, codes.InvalidArgument},
		"the second has passed":  {[]string{"1900000000000000", "1700000000000000"}, codes.DeadlineExceeded},
		"the second is no count": {[]string{"1900000000000000", "soon"}, codes.InvalidArgument},
	} {
		if err := CheckInTime(c.values, logTime, func(tuple.Time) error { return nil }); status.Code(err) != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
