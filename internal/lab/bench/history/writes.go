package history

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Writes is a run's writes, best kept in the order sent.
//
// A long run has millions, and records must be small enough to collect from many machines. So writes
// are stored as columns of differences, which compress to a few bytes a write: a generator numbers
// each action's draws consecutively. Times are widened to whole milliseconds.
type Writes []Write

const columns = 5

// tracks remembers the last draw of each action, done and undone.
type tracks [512]uint64

func track(e workload.Edit) int64 {
	if e.Undo {
		return int64(e.Action)*2 + 1
	}
	return int64(e.Action) * 2
}

// MarshalBinary returns the stored form.
func (ws Writes) MarshalBinary() ([]byte, error) {
	var (
		out            [columns][]byte
		draws          tracks
		sent, revision int64
	)
	for _, w := range ws {
		t, at := track(w.Edit), w.Sent.Milliseconds()
		row := [columns]int64{t, int64(w.Edit.Draw - draws[t]), at - sent, w.Done.Milliseconds() + 1 - at, int64(w.Revision) - revision}
		draws[t], sent, revision = w.Edit.Draw, at, int64(w.Revision)
		for i, value := range row {
			out[i] = binary.AppendVarint(out[i], value)
		}
	}
	return cbor.Marshal(out)
}

// UnmarshalBinary reads the stored form.
func (ws *Writes) UnmarshalBinary(data []byte) error {
	var (
		in             [columns][]byte
		draws          tracks
		sent, revision int64
	)
	if err := cbor.Unmarshal(data, &in); err != nil {
		return err
	}
	for *ws = nil; len(in[0]) > 0; {
		var row [columns]int64
		for i := range row {
			var n int
			if row[i], n = binary.Varint(in[i]); n <= 0 {
				return errors.New("the list of writes is cut short")
			}
			in[i] = in[i][n:]
		}
		t := row[0]
		if t < 0 || t >= int64(len(draws)) {
			return errors.New("the list of writes is garbled")
		}
		draws[t] += uint64(row[1])
		sent += row[2]
		revision += row[4]
		*ws = append(*ws, Write{
			Edit: workload.Edit{Draw: draws[t], Action: uint8(t / 2), Undo: t%2 == 1},
			Sent: time.Duration(sent) * time.Millisecond, Done: time.Duration(sent+row[3]) * time.Millisecond,
			Revision: tuple.Revision(revision),
		})
	}
	return nil
}
