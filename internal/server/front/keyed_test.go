package front

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestOnlyIdleConnectionsMakeRoom(t *testing.T) {
	s, first, ctx := start(t)
	echo := func(word string) error {
		return dial(t, first.Target()).Invoke(ctx, echoMethod, wrapperspb.String(word), new(text))
	}
	results := make(chan error)
	wait := func() {
		go func() { results <- echo("wait") }()
		<-s.entered
	}
	for range s.keyed.limit - 1 {
		wait()
	}
	for range 3 * maxFiles {
		if err := first.Invoke(ctx, echoMethod, wrapperspb.String("now"), new(text)); err != nil {
			t.Fatalf("a client whose idle connection was closed: %v", err)
		}
		if err := echo("now"); err != nil {
			t.Fatal(err)
		}
	}
	wait()
	if err := echo("now"); status.Code(err) != codes.Unavailable {
		t.Errorf("with every connection busy: %v", err)
	}
	close(s.release)
	for range s.keyed.limit {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}
