package front

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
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

func TestAnIdleConnectionMakesRoomWhileItsLockIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, client := serveInMemory(t)
		must.Do(client.Invoke(withKey(t.Context()), echoMethod, wrapperspb.String("now"), new(text)))
		synctest.Wait()
		s.mu.Lock()
		idle := slices.Collect(maps.Values(s.conns))[0]
		s.mu.Unlock()
		s.keyed.limit = 1
		idle.mu.Lock() // As its writer does for a moment after each reply.
		defer idle.mu.Unlock()
		if refusal := s.keyed.admit(new(socket)); refusal != nil {
			t.Error(refusal.Message())
		}
	})
}
