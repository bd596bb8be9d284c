package budget

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

// fill opens calls of 100 KiB until one is refused, and returns what they hold.
func fill(t *testing.T, b *Budget, client string, kind Kind) (heldBytes int) {
	for {
		if err := b.Open(client, kind).Take(100 << 10); err != nil {
			if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), kind.String()) {
				t.Fatal(err)
			}
			return heldBytes
		}
		heldBytes += 100 << 10
	}
}

func total(b *Budget) (heldBytes int) {
	for _, n := range b.Usage().HeldBytes {
		heldBytes += n
	}
	return heldBytes
}

func TestNoKeyOrKindTakesItAll(t *testing.T) {
	b := New(4<<30, 0)
	if held := fill(t, b, "greedy", Reads); held > 1<<29 || held < 1<<28 {
		t.Errorf("one account took %d MiB of 1,024", held>>20)
	}
	if fill(t, b, "greedy", Writes) == 0 || fill(t, b, "other", Reads) == 0 {
		t.Error("a full account left no room for another")
	}
	for key := range 100 {
		fill(t, b, string(rune(key)), Lookups)
	}
	if held := fill(t, b, "greedy", Checks); held < 60<<20 || total(b) > 1<<30 {
		t.Errorf("checks had %d MiB, and all have %d", held>>20, total(b)>>20)
	}
}

func TestLargeCallsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, 0)
		first, second, third := b.Open("key", Writes), b.Open("key", Writes), b.Open("key", Writes)
		if err := first.Await(t.Context(), 4*leastBytes); err != nil {
			t.Fatal("a call that is alone was refused:", err)
		}
		if fill(t, b, "key", Writes) == 0 {
			t.Error("an overdraft left no room for small calls")
		}
		var waiting sync.WaitGroup
		waiting.Go(func() {
			if err := second.Await(t.Context(), leastBytes); err != nil {
				t.Error(err)
			}
		})
		synctest.Wait()
		time.AfterFunc(time.Second, first.Close)
		began := time.Now()
		if err := third.Await(t.Context(), leastBytes); status.Code(err) != codes.Unavailable || time.Since(began) != Writes.patience() {
			t.Errorf("after %v, got %v", time.Since(began), err)
		}
		waiting.Wait()
		if err := second.Await(t.Context(), maxGrantBytes); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a call that can never fit got %v", err)
		}
		if first.Take(1) == nil {
			t.Error("a closed grant took more")
		}
	})
}

func TestRandomCallsStayWithinTheBudgetAndGiveAllBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, 0)
		var calls sync.WaitGroup
		var tally Tally
		tally.Use(b.Open("0", Connections))
		const mostBytes = 3 * (40 << 20)
		for seed := range uint64(300) {
			calls.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				pause := func() { time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond) }
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(5000))*time.Millisecond)
				defer cancel()
				g := b.Open(string(rune(random.IntN(3))), Writes)
				defer g.Close()
				if small := random.IntN(1 << 20); tally.Take(small) == nil {
					defer tally.Return(small)
				}
				parts := []Part{{Grant: g}, {Grant: g}, {Grant: g}}
				for range 6 {
					pause()
					_ = parts[random.IntN(3)].Resize(ctx, random.IntN(mostBytes/3)>>random.IntN(8))
					if held := total(b); held > leastBytes+mostBytes {
						t.Errorf("seed %d: %d MiB are held", seed, held>>20)
					}
				}
			})
		}
		calls.Wait()
		if usage := b.Usage(); total(b) != 0 || len(b.queued) > 0 || usage.Refusals[Writes] == 0 {
			t.Errorf("at the end: %+v", usage)
		}
	})
}

func TestATallyWithoutAGrantHasOneStep(t *testing.T) {
	var tally Tally
	if tally.Take(stepBytes) != nil || status.Code(tally.Take(1)) != codes.ResourceExhausted {
		t.Error("it did not stop at one step")
	}
	if tally.Return(1); tally.Take(1) != nil {
		t.Error("a refusal was counted")
	}
}

func TestTheEstimateCoversWhatDecodingAllocates(t *testing.T) {
	nulls := &structpb.ListValue{}
	for range 100_000 {
		nulls.Values = append(nulls.Values, structpb.NewNullValue())
	}
	for name, request := range map[string]proto.Message{
		"one long string": &v1.WriteSchemaRequest{Schema: strings.Repeat("x", 1<<20)},
		"empty items":     &v1.CheckBulkPermissionsRequest{Items: make([]*v1.CheckBulkPermissionsRequestItem, 100_000)},
		"empty strings":   &v1.WatchRequest{OptionalObjectTypes: make([]string, 100_000)},
		"a list of nulls": &v1.CheckPermissionRequest{Context: &structpb.Struct{Fields: map[string]*structpb.Value{"a": structpb.NewListValue(nulls)}}},
	} {
		message, _ := proto.Marshal(request)
		decoded := request.ProtoReflect().New().Interface()
		before := liveBytes()
		if err := proto.Unmarshal(message, decoded); err != nil {
			t.Fatal(err)
		}
		held, estimate := liveBytes()-before, Copies*len(message)+ValueBytes(message, decoded.ProtoReflect().Descriptor())
		if runtime.KeepAlive(decoded); held > estimate || estimate > 8*held {
			t.Errorf("%s: it holds %d bytes, and the estimate is %d", name, held, estimate)
		}
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func FuzzValueBytes(f *testing.F) {
	f.Add([]byte("\x0a\x04\x12\x02\x0a\x00\x0a\x00"))
	f.Fuzz(func(t *testing.T, message []byte) {
		var request v1.WriteRelationshipsRequest
		estimate := ValueBytes(message, request.ProtoReflect().Descriptor())
		if estimate > len(message)*valueBytes || proto.Unmarshal(message, &request) == nil && estimate < len(request.Updates)*valueBytes {
			t.Errorf("the estimate is %d", estimate)
		}
	})
}

func TestImportsThatHoldMemoryAsTheyWaitAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ended := New(0, 0), make(chan error, 2)
		overdrawn, large, small := b.Open("key", Imports), b.Open("key", Imports), b.Open("key", Imports)
		for err := overdrawn.Await(t.Context(), 100<<20); err == nil; {
			err = large.Await(t.Context(), 1<<20)
		}
		// The first in line is too small to overdraw.
		for _, g := range []*Grant{small, large} {
			go func() {
				defer g.Close()
				ended <- g.Await(t.Context(), 1<<20)
			}()
			synctest.Wait()
		}
		if err := large.Take(1 << 20); err != nil {
			t.Errorf("the rows that were on their way: %v", err)
		}
		overdrawn.Close()
		if err := errors.Join(<-ended, <-ended); err != nil {
			t.Error(err)
		}
	})
}

func TestAllKindsTogetherStayWithinTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roomBytes = 400 << 20
		b := New(1, roomBytes)
		for kind := Writes; kind < Kinds; kind++ {
			for g := b.Open("key", kind); g.Await(t.Context(), 10<<20) == nil; {
				continue
			}
		}
		if fill(t, b, "other", Writes) == 0 || fill(t, b, "other", Checks) == 0 {
			t.Error("large calls left no room for small ones")
		}
		if total(b) > roomBytes {
			t.Errorf("%d MiB are held", total(b)>>20)
		}
	})
}

func TestACallFitsAloneOrIsToldThatItNeverWill(t *testing.T) {
	b := New(1, 1)
	g := b.Open("key", Writes)
	if err := g.Await(t.Context(), b.MostBytes()); err != nil || b.MostBytes() < Copies*(16<<20) {
		t.Errorf("a call of %d MiB got %v", b.MostBytes()>>20, err)
	}
	if err := g.Await(t.Context(), 1); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a larger one got %v", err)
	}
}
