package front

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
)

// askLarge opens calls in turn, on the odd streams from 1. Their replies take so many frames.
func (p *peer) askLarge(calls, frames int) {
	message := must.Get(proto.Marshal(wrapperspb.String(strings.Repeat("a", frames*maxFrameBytes-100))))
	for i := range uint32(calls) {
		p.open(2*i+1, echoMethod, "note-bin", noteOf(int(i)))
		for part := range slices.Chunk(append(appendPrefix(nil, len(message)), message...), maxFrameBytes) {
			must.Do(p.WriteData(2*i+1, false, part))
		}
		must.Do(p.WriteData(2*i+1, true, nil))
		synctest.Wait()
	}
}

// noteOf is valid base64, and comes back in the call's trailers.
func noteOf(call int) string { return fmt.Sprintf("%04d", call) }

// successes counts those that have been heard since it was last called.
func (p *peer) successes() (count int) {
	for synctest.Wait(); len(p.heard) > 0; {
		if <-p.heard == "grpc-status: 0" {
			count++
		}
	}
	return count
}

// The link carries a frame a second, so the last reply waits for far longer than an idle client may.
func TestAClientOnASlowLinkHoldsPartsOfOnlyAFewLargeReplies(t *testing.T) {
	const calls, framesEach, mostParts = 40, 8, 4
	simulateEachDriver(t, func(t *testing.T, d driver) {
		p := d.connectPeer(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
		p.askLarge(calls, framesEach)
		whole, heldBytes, mostBytes := 0, firstWindow, 0
		for range calls * framesEach {
			must.Do(p.WriteWindowUpdate(0, maxFrameBytes))
			time.Sleep(time.Second)
			successes := p.successes()
			whole, heldBytes = whole+successes, heldBytes+maxFrameBytes-successes*framesEach*maxFrameBytes
			mostBytes = max(mostBytes, heldBytes)
		}
		if whole != calls || mostBytes > mostParts*framesEach*maxFrameBytes {
			t.Errorf("%d replies came, and the client held up to %d bytes of unfinished ones", whole, mostBytes)
		}
	})
}

func TestLargeRepliesThatAreUnreadOrCancelledHoldUpNoOther(t *testing.T) {
	const calls, framesEach = 20, 8
	simulateEachDriver(t, func(t *testing.T, d driver) {
		p := d.connectPeer(t)
		p.askLarge(calls, framesEach)
		for i := range uint32(calls / 2) {
			must.Do(p.WriteRSTStream(2*i+1, http2.ErrCodeCancel))
		}
		must.Do(p.WriteWindowUpdate(0, 1<<30))
		for i := uint32(calls - 1); i >= calls/2; i-- {
			must.Do(p.WriteWindowUpdate(2*i+1, 1<<20))
			time.Sleep(time.Second)
			if successes := p.successes(); successes != 1 {
				t.Fatalf("once stream %d was read, %d replies came", 2*i+1, successes)
			}
		}
	})
}

// Otherwise one could wait for ever behind streams that always have another.
func TestLargeRepliesBeginInTheOrderInWhichTheyWereReady(t *testing.T) {
	const calls, framesEach = 40, 8
	simulateEachDriver(t, func(t *testing.T, d driver) {
		p := d.connectPeer(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
		p.askLarge(calls, framesEach)
		ended, last := 0, ""
		for range calls * framesEach {
			must.Do(p.WriteWindowUpdate(0, maxFrameBytes))
			time.Sleep(time.Second)
			for synctest.Wait(); len(p.heard) > 0; {
				line := <-p.heard
				if note, ok := strings.CutPrefix(line, "note-bin: "); ok && last == "grpc-status: 0" {
					if note >= noteOf(ended+mostFlowing) {
						t.Fatalf("reply %s came after only %d others", note, ended)
					}
					ended++
				}
				last = line
			}
		}
		if ended != calls {
			t.Errorf("%d replies came", ended)
		}
	})
}
