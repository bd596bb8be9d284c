package checkstream

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestNoTextOfACallersPassesForAnOutdatedGreeting(t *testing.T) {
	for _, refusal := range []error{ErrOtherHistory, ErrClockStopped, ErrUnproved, ErrLate} {
		text := status.Convert(refusal).Message()
		if !Outdated(status.Error(codes.Unavailable, text)) {
			t.Errorf("%q was not known", text)
		}
		if Outdated(status.Error(codes.InvalidArgument, text)) || Outdated(status.Error(codes.Unavailable, "no such key: "+text)) {
			t.Errorf("an error that quotes %q passed for it", text)
		}
	}
}
