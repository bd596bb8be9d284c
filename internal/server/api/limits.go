package api

import (
	"strconv"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/listing"
)

// MaxMessageBytes is the largest request message that a server of this API should accept.
const MaxMessageBytes = 16 << 20

// These are SpiceDB's defaults.
const (
	maxUpdates       = 1000
	maxPreconditions = 1000
	maxBulkChecks    = 10_000
	// maxLimit bounds optional_limit in reads, deletes and lookups.
	maxLimit      = 1000
	maxExportPage = 10_000

	maxSchemaBytes         = 4 << 20
	maxMetadataBytes       = 65_000
	maxRequestContextBytes = tuple.MaxRequestContextBytes
)

const (
	maxWatchFilters = 1000
	// maxReplyBytes is where a streamed message is cut, so that it fits the 4 MiB that clients accept by default.
	maxReplyBytes = 3 << 20
)

// itemsIn returns how many requests of a quota a message holds. It is zero for one that is refused for its size, before any work.
func itemsIn(request any) int {
	items, most := 0, maxBulkChecks
	switch r := request.(type) {
	case *v1.CheckBulkPermissionsRequest:
		items = len(r.GetItems())
	case *listing.FilterRequest:
		items = len(r.GetIds())
	case *changing.ChangeRequest:
		if checkChangeSize(r) == nil {
			items = updatesIn(r) + len(r.GetReplace()) + len(r.GetDeleteObjects()) + len(r.GetRequiredPermissions())
		}
	case *v1.WriteRelationshipsRequest:
		items, most = len(r.GetUpdates()), maxUpdates
	}
	if items > most {
		return 0
	}
	return items
}

// checkLimit refuses an optional_limit above the maximum.
func checkLimit(limit, maximum uint32) error {
	if limit <= maximum {
		return nil
	}
	return exceeds("EXCEEDS_MAXIMUM_ALLOWABLE_LIMIT", "the limit", int(limit), int(maximum), "limit_provided", "maximum_limit_allowed")
}

// exceeds returns the refusal of a quantity above its maximum, with both under the given metadata keys.
func exceeds(reason, what string, got, maximum int, gotKey, maximumKey string) *fault.Error {
	return fault.New(codes.InvalidArgument, reason, "%s is %d, but the maximum is %d", what, got, maximum).
		With(gotKey, strconv.Itoa(got)).With(maximumKey, strconv.Itoa(maximum))
}
