// Package sequence turns proposals into numbered records, and keeps the state that those records add up to.
//
// The leader resolves proposals before it appends them, so a Raft entry holds finished records and the
// verdicts on the proposals that produced none. A verdict counts only once its entry is committed, and no
// later leader accepts another copy of a proposal that was rejected.
// The package uses no disk, clock or network.
package sequence

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A log's batches are of batchVersion until it meets its first idempotency key, and of keyedVersion from then on.
// From format.Level2 on, the version is the cluster's format plus levelOffset, so a voter that is too old stops at the
// batch that raises the format.
const (
	batchVersion  = 2
	keyedVersion  = 3
	levelOffset   = 2
	newestVersion = byte(format.Newest) + levelOffset
)

// The bits of the byte after the version.
const (
	plainFlag = 1 << iota
	breakFlag
	packedFlag
)

// Records are packed only between these sizes: fewer gain nothing, and more would hold up the voter's loop. Raft bounds
// its queues by the entries' sizes, so none may stand for more than maxPackingRatio times its own.
const (
	leastPackedBytes, mostPackedBytes = 1 << 10, 1 << 20
	maxPackingRatio                   = 8
)

// Batch is the content of one Raft entry.
type Batch struct {
	// Format is the level in force after the batch. Below format.Level2 it is not stored.
	Format format.Level
	// After is the revision before the batch's first record.
	After tuple.Revision
	// Time is that of the batch's last record, or of the one before it. Plain is set if no record changes any more of the State.
	Time  tuple.Time
	Plain bool
	// Break is set on the first batch after an operator has accepted that committed records may be lost.
	Break bool
	// Horizon is the oldest ReadAt that the log accepts from here on. It never decreases.
	Horizon tuple.Revision
	// Trimmed is the revision through which the log may be cut. It never decreases.
	Trimmed tuple.Revision
	// Uptime is the State's. While it is zero there are no Keys, and no verdict has a Result.
	Uptime time.Duration
	Keys   []Keyed
	// IDs holds the id of each record's proposal, or zero if the leader made the record itself.
	IDs      []change.RequestID
	Verdicts []Verdict
	// Records is a run of encoded records.
	Records []byte
	// Packed, unless it is nil, is Records as a block of S2, which the entry then holds in their place.
	Packed []byte
}

// pack compresses the records once, for every link and disk that they will pass.
func (b *Batch) pack(buffer []byte) (reusable []byte) {
	b.Packed = nil
	if b.Format < format.Level4 || len(b.Records) < leastPackedBytes || len(b.Records) > mostPackedBytes {
		return buffer
	}
	buffer = s2.Encode(buffer[:cap(buffer)], b.Records) //nolint:staticcheck // The mesh carries S2, and not its successor.
	if len(buffer) < len(b.Records) && maxPackingRatio*len(buffer) >= len(b.Records) {
		b.Packed = buffer
	}
	return buffer
}

func unpack(packed []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(packed); err != nil || size > mostPackedBytes {
		return nil, s2.ErrCorrupt
	}
	return s2.Decode(nil, packed)
}

// Verdict answers a request that added no record.
type Verdict struct {
	ID change.RequestID
	// Refusal is zero if the request succeeded.
	Refusal change.Refusal
	// Receipt is that of an earlier copy of the request.
	change.Receipt
}

// Err returns the refusal, or nil.
func (v Verdict) Err() error {
	if v.Refusal == 0 {
		return nil
	}
	return v.Refusal
}

// Last returns the revision of the batch's last record, or After if it has none.
func (b *Batch) Last() tuple.Revision { return b.After + tuple.Revision(len(b.IDs)) }

// Receipt returns that of the batch's record at an index, which is what a repeat of its request gets too.
func (b *Batch) Receipt(index int) change.Receipt {
	revision := b.After + 1 + tuple.Revision(index)
	if at, keyed := slices.BinarySearchFunc(b.Keys, revision, func(k Keyed, want tuple.Revision) int { return cmp.Compare(k.Revision, want) }); keyed {
		return b.Keys[at].Receipt
	}
	return change.Receipt{Revision: revision}
}

// Encode returns the batch as a Raft entry holds it.
func (b *Batch) Encode() []byte {
	records, flags := b.Records, byte(0)
	if b.Packed != nil {
		records, flags = b.Packed, packedFlag
	}
	data := make([]byte, 0, 80+16*len(b.IDs)+32*len(b.Keys)+len(records))
	data = append(data, batchVersion, flags)
	if b.Plain {
		data[1] |= plainFlag
	}
	if b.Break {
		data[1] |= breakFlag
	}
	for _, n := range []uint64{uint64(b.After), uint64(b.Time), uint64(b.Horizon), uint64(b.Trimmed), uint64(len(b.IDs)), uint64(len(b.Verdicts))} {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	for _, id := range b.IDs {
		data = append(data, id[:]...)
	}
	for _, v := range b.Verdicts {
		data = binary.BigEndian.AppendUint64(append(append(data, v.ID[:]...), byte(v.Refusal)), uint64(v.Revision))
	}
	switch {
	case b.Format >= format.Level2:
		data[0] = byte(b.Format) + levelOffset
		data = b.appendKeys(data)
	case b.Uptime != 0:
		data[0] = keyedVersion
		data = b.appendKeys(data)
	}
	return append(data, records...)
}

func (b *Batch) appendKeys(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(data, uint64(b.Uptime))
	for _, v := range b.Verdicts {
		data = binary.BigEndian.AppendUint32(data, v.Result)
	}
	data = binary.BigEndian.AppendUint64(data, uint64(len(b.Keys)))
	for _, k := range b.Keys {
		data = append(append(data, k.Key[:]...), k.Digest[:]...)
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(k.Revision-b.After)), k.Result)
	}
	return data
}

// DecodeBatch reads what Encode wrote. The batch refers to data.
func DecodeBatch(data []byte) (*Batch, error) {
	r := reader{rest: data}
	version := r.take(1)[0]
	unknown := version < batchVersion || version > newestVersion
	if unknown && !r.short {
		return nil, fmt.Errorf("the log's entries are of version %d, but this program reads only versions %d to %d: upgrade it", version, batchVersion, newestVersion)
	}
	flags := r.take(1)[0]
	b := &Batch{
		Plain: flags&plainFlag != 0, Break: flags&breakFlag != 0, After: tuple.Revision(r.number()), Time: tuple.Time(r.number()),
		Horizon: tuple.Revision(r.number()), Trimmed: tuple.Revision(r.number()),
	}
	b.IDs, b.Verdicts = make([]change.RequestID, r.count()), make([]Verdict, r.count())
	for i := range b.IDs {
		b.IDs[i] = r.id()
	}
	for i := range b.Verdicts {
		b.Verdicts[i] = Verdict{ID: r.id(), Refusal: change.Refusal(r.take(1)[0]), Receipt: change.Receipt{Revision: tuple.Revision(r.number())}}
	}
	if version >= keyedVersion {
		b.readKeys(&r)
	}
	if version > keyedVersion {
		b.Format = format.Level(version - levelOffset)
	}
	lacksUptime := version == keyedVersion && b.Uptime == 0
	if r.short || lacksUptime {
		return nil, fmt.Errorf("decode a log entry: %w", tuple.ErrCorrupt)
	}
	b.Records = r.rest
	if flags&packedFlag != 0 {
		records, err := unpack(r.rest)
		if err != nil {
			return nil, fmt.Errorf("unpack a log entry: %w", tuple.ErrCorrupt)
		}
		b.Records, b.Packed = records, r.rest
	}
	return b, nil
}

func (b *Batch) readKeys(r *reader) {
	b.Uptime = time.Duration(r.number())
	for i := range b.Verdicts {
		b.Verdicts[i].Result = r.half()
	}
	b.Keys = make([]Keyed, r.count())
	for i := range b.Keys {
		k := &b.Keys[i]
		copy(k.Key[:], r.take(len(k.Key)))
		copy(k.Digest[:], r.take(len(k.Digest)))
		k.Revision, k.Result = b.After+tuple.Revision(r.half()), r.half()
	}
}

// reader reads fixed-size fields without copying its input, and zeros once the input has run short.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.rest, r.short = nil, true
		return make([]byte, n)
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) number() uint64 { return binary.BigEndian.Uint64(r.take(8)) }

func (r *reader) half() uint32 { return binary.BigEndian.Uint32(r.take(4)) }

func (r *reader) id() change.RequestID { return change.RequestID(r.take(len(change.RequestID{}))) }

// count reads the length of a list whose items take at least eight bytes each.
func (r *reader) count() uint64 {
	n := r.number()
	if n > uint64(len(r.rest)/8) {
		r.rest, r.short = nil, true
		return 0
	}
	return n
}
