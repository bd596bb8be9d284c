package api

import (
	"context"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/server/auth"
)

// beginInQuota takes a call's first request from its key's quota, before anything is decoded.
//
// Single checks count only towards the rate, so that they are treated alike by whichever path they come.
func beginInQuota(ctx context.Context, key *auth.Key, method string, class pace.Class) (end func(), err error) {
	end = func() {}
	switch method {
	case checkstream.Method: // Each of its checks is a call.
		return end, nil
	case v1.PermissionsService_CheckPermission_FullMethodName:
		err = key.Spend(1)
	default:
		if err = key.Begin(ctx); err == nil {
			end = key.Account.End
		}
	}
	if err == nil {
		key.Account.Count(class, 1)
	}
	return end, err
}

// oweForItems counts a call's other checks or updates, each of which is a request. A call with too many is refused before any work.
func oweForItems(key *auth.Key, class pace.Class, request any) {
	items, tooMany := 0, false
	switch r := request.(type) {
	case *v1.CheckBulkPermissionsRequest:
		items = len(r.GetItems())
	case *v1.BulkCheckPermissionRequest:
		items = len(r.GetItems()) //nolint:staticcheck // The deprecated call is still served.
	case *listing.FilterRequest:
		items = len(r.GetIds())
	case *changing.ChangeRequest:
		items = updatesIn(r) + len(r.GetReplace()) + len(r.GetDeleteObjects()) + len(r.GetRequiredPermissions())
		tooMany = checkChangeSize(r) != nil
	case interface {
		GetUpdates() []*v1.RelationshipUpdate
	}:
		items = len(r.GetUpdates())
		tooMany = items > maxUpdates
	}
	if items > 1 && items <= maxBulkChecks && !tooMany {
		key.Account.Owe(key.Quota, items-1)
		key.Account.Count(class, items-1)
	}
}
