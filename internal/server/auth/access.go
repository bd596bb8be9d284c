package auth

import (
	"errors"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	oldreflection "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// Calls is a set of kinds of call.
type Calls uint32

// The kinds of call. Explain is a check's trace, and Status is the status page and the metrics.
const (
	Check Calls = 1 << iota
	Explain
	Lookup
	Read
	Export
	Watch
	Audit
	ReadSchema
	Status
	Write
	Delete
	Import
	WriteSchema
	// Administer is whatever no other kind covers. Only a read-write key for all types has it.
	Administer
	// Route lets a client know the cluster's hash key. Only a key that names it has it.
	Route
	// Assume lets a call bring relationships of its own. Only a key that names it has it.
	Assume

	readOnly  = Write - 1
	readWrite = Administer<<1 - 1
	// untyped calls concern every type at once.
	untyped = ReadSchema | Status | WriteSchema | Administer
)

var callNames = map[string]Calls{
	"check": Check, "explain": Explain, "lookup": Lookup, "read": Read, "export": Export, "watch": Watch, "audit": Audit,
	"read-schema": ReadSchema, "status": Status, "write": Write, "delete": Delete, "import": Import, "write-schema": WriteSchema,
	"route": Route, "assume": Assume,
}

// String returns the name of one kind, as a key file has it.
func (c Calls) String() string {
	for name, kind := range callNames {
		if kind == c {
			return name
		}
	}
	return "read-write"
}

// Needs returns what a key must have to call a gRPC method. One that is not listed is closed to limited keys.
func Needs(method string) Calls {
	switch method {
	case "", reflection.ServerReflection_ServerReflectionInfo_FullMethodName, oldreflection.ServerReflection_ServerReflectionInfo_FullMethodName:
		return 0
	case checkstream.Method:
		return 0 // The Go client finds its nodes through it, whatever else it calls. Each check on it needs Check.
	case v1.PermissionsService_CheckPermission_FullMethodName, v1.PermissionsService_CheckBulkPermissions_FullMethodName,
		v1.ExperimentalService_BulkCheckPermission_FullMethodName, listing.ListService_Filter_FullMethodName:
		return Check
	case v1.PermissionsService_LookupResources_FullMethodName, v1.PermissionsService_LookupSubjects_FullMethodName,
		listing.ListService_Cover_FullMethodName, listing.ListService_Count_FullMethodName:
		return Lookup
	case v1.PermissionsService_ReadRelationships_FullMethodName, v1.PermissionsService_ExpandPermissionTree_FullMethodName,
		v1.ExperimentalService_ExperimentalCountRelationships_FullMethodName, listing.ListService_Grants_FullMethodName:
		return Read
	case v1.PermissionsService_ExportBulkRelationships_FullMethodName, v1.ExperimentalService_BulkExportRelationships_FullMethodName, trail.KeysMethod:
		return Export
	case v1.WatchService_Watch_FullMethodName:
		return Watch
	case trail.ListMethod, trail.UndoMethod, trail.FollowMethod:
		return Audit
	case v1.SchemaService_ReadSchema_FullMethodName, loading.BackupMethod,
		v1.SchemaService_ReflectSchema_FullMethodName, v1.ExperimentalService_ExperimentalReflectSchema_FullMethodName,
		v1.SchemaService_DiffSchema_FullMethodName, v1.ExperimentalService_ExperimentalDiffSchema_FullMethodName,
		v1.SchemaService_ComputablePermissions_FullMethodName, v1.ExperimentalService_ExperimentalComputablePermissions_FullMethodName,
		v1.SchemaService_DependentRelations_FullMethodName, v1.ExperimentalService_ExperimentalDependentRelations_FullMethodName:
		return ReadSchema
	case v1.PermissionsService_WriteRelationships_FullMethodName, changing.ChangeService_Change_FullMethodName:
		return Write
	case v1.PermissionsService_DeleteRelationships_FullMethodName:
		return Delete
	case v1.PermissionsService_ImportBulkRelationships_FullMethodName, v1.ExperimentalService_BulkImportRelationships_FullMethodName,
		loading.StageMethod, loading.StageRowsMethod, loading.JoinMethod, loading.KeepMethod, loading.CommitMethod:
		return Import
	case v1.SchemaService_WriteSchema_FullMethodName:
		return WriteSchema
	default:
		return Administer
	}
}

// access is what a key may do.
type access struct {
	calls Calls
	Quota pace.Quota
	// types and prefixes name the resource types that the key is limited to. If both are empty it has all.
	types, prefixes []string
}

// parseAccess reads "CALL,..." or "CALL,...:TYPE,...", where a type that ends in * is a prefix and a CALL may be a quota.
// Its errors quote nothing, since a misplaced word may be a secret.
func parseAccess(text string) (a access, _ error) {
	calls, types, limited := strings.Cut(text, ":")
	var implied Calls
	for name := range strings.SplitSeq(calls, ",") {
		switch kind := callNames[name]; {
		case name == "read-only":
			implied |= readOnly
		case name == "read-write":
			implied |= readWrite
		case strings.Contains(name, "="):
			if err := parseQuota(name, &a.Quota); err != nil {
				return a, err
			}
		case kind == 0:
			return a, errors.New("expected read-only, read-write or a list of calls, such as check,lookup, after the name")
		case kind == Explain:
			a.calls |= Explain | Check
		default:
			a.calls |= kind
		}
	}
	if a.calls|implied == 0 {
		return a, errors.New("the access has a quota, but no calls")
	}
	if !limited {
		a.calls |= implied
		return a, nil
	}
	if a.calls |= implied &^ untyped; a.calls&WriteSchema != 0 {
		return a, errors.New("a key that is limited to types cannot have write-schema, which governs all types")
	}
	for name := range strings.SplitSeq(types, ",") {
		switch prefix, isPrefix := strings.CutSuffix(name, "*"); {
		case isPrefix && prefix != "" && tuple.ValidType(prefix+"any"):
			a.prefixes = append(a.prefixes, prefix)
		case tuple.ValidType(name):
			a.types = append(a.types, name)
		default:
			return a, errors.New("expected types or prefixes, such as doc,billing/*, after the colon")
		}
	}
	return a, nil
}

// May reports whether the key has all of the calls.
func (a *access) May(calls Calls) bool { return a.calls&calls == calls }

// Limited reports whether the key has only some types.
func (a *access) Limited() bool { return len(a.types)+len(a.prefixes) > 0 }

// Scope returns a text that is the same for keys with the same types.
func (a *access) Scope() string {
	return strings.Join(slices.Sorted(slices.Values(a.types)), ",") + ":" + strings.Join(slices.Sorted(slices.Values(a.prefixes)), ",")
}

// Covers reports whether the key has a resource type. Only a key for all types has the empty one.
func (a *access) Covers(resourceType string) bool {
	for _, name := range a.types {
		if name == resourceType {
			return true
		}
	}
	for _, prefix := range a.prefixes {
		if strings.HasPrefix(resourceType, prefix) {
			return true
		}
	}
	return !a.Limited()
}
