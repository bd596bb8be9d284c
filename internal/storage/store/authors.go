package store

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The log knows an idempotency key only by a hash of it and its client's name, and the key file may have lost that name. So the
// timeline has the names of those who have written lately, for backups. An entry's number is an hour and then a hash of
// the name, so the entries of two nodes can be joined, and old ones cut off. Each hour has an empty name too, which shows since
// when there are entries: earlier releases made none.
const (
	authorHashBits = 44
	// authorHours is a key's day, and a weekend in which the log had no leader, since keys do not age then.
	authorHours = 4 * 24

	hourMicroseconds = uint64(time.Hour / time.Microsecond)
)

func hourOf(t tuple.Time) uint64 { return uint64(t) / hourMicroseconds }

// noteAuthors is given the records that follow one of a time.
func (b *batch) noteAuthors(before tuple.Time, records []change.Record) {
	hour := hourOf(records[len(records)-1].Time)
	if hour > max(hourOf(before), authorHours) {
		b.deleteRange(authors.key(0), authors.key((hour-authorHours)<<authorHashBits))
	}
	if records[0].Kind == change.Genesis { // Nobody has written before.
		b.setAuthor(max(hour, authorHours/2)-authorHours/2, "")
	}
	b.setAuthor(hour, "")
	noted := map[string]bool{"": true}
	for i := range records {
		if name := records[i].Author; (i == 0 || name != records[i-1].Author) && !noted[name] {
			noted[name] = true
			b.setAuthor(hour, name)
		}
	}
}

func (b *batch) setAuthor(hour uint64, name string) {
	sum := sha256.Sum256([]byte(name))
	b.set(authors.key(hour<<authorHashBits|binary.BigEndian.Uint64(sum[:])>>(64-authorHashBits)), []byte(name))
}

// RecentAuthors returns the names of the client keys that have written in the last few days. It has all those since a time.
func (t *timeline) RecentAuthors() (_ change.Clients, since tuple.Time, _ error) {
	var names []string
	since = t.Checkpoint().Time + 1
	err := t.iterate(within(authors.key(0), authors.end()), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			nextHour := numberOf(it.Key())>>authorHashBits + 1
			names, since = append(names, string(it.Value())), min(since, tuple.Time(nextHour*hourMicroseconds))
		}
	})
	return change.ClientsOf(names...), since, err
}
