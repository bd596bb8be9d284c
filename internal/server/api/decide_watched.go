package api

import (
	"maps"
	"slices"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/protocol/watching"
)

// unanswered holds the checks that a stream has asked to watch, until each has its first answer. Answers
// are logged as they are sent, so these are what a refusal or any other end of the stream has failed.
type unanswered struct {
	mu sync.Mutex // guards the rest, since requests are read while responses are sent
	// asked counts the stream's checks, and so is the index of the next.
	asked   uint32
	byIndex map[uint32]*v1.CheckBulkPermissionsRequestItem
}

// note takes each message that the stream has read or sent.
func (u *unanswered) note(message any) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch m := message.(type) {
	case *watching.WatchChecksRequest:
		for _, index := range m.GetRemove() {
			delete(u.byIndex, index)
		}
		if u.byIndex == nil {
			u.byIndex = map[uint32]*v1.CheckBulkPermissionsRequestItem{}
		}
		for _, item := range m.GetItems()[:min(len(m.GetItems()), maxWatchedChecks)] {
			u.byIndex[u.asked] = item
			u.asked++
		}
	case *watching.WatchChecksResponse:
		for _, change := range m.GetChanges() {
			delete(u.byIndex, change.GetIndex())
		}
	}
	if len(u.byIndex) == 0 { // A map never shrinks.
		u.byIndex = nil
	}
}

// take returns the checks in order, and whether the stream has asked for any at all.
func (u *unanswered) take() (items []*v1.CheckBulkPermissionsRequestItem, hasAsked bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, index := range slices.Sorted(maps.Keys(u.byIndex)) {
		items = append(items, u.byIndex[index])
	}
	u.byIndex = nil
	return items, u.asked > 0
}
