package methods

import (
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/watching"
)

// These rows are shared, as by a deprecated method and its successor.
var (
	bulkCheck   = Method{Check, budget.Checks, OnlyReads, Decides | Assumes | Bulk | LogsChecks}
	watchChecks = Method{Check, budget.Watches, OnlyReads, Decides | Assumes | Waits | Endless}
	lookup      = Method{Lookup, budget.Lookups, OnlyReads, Decides | Assumes}
	export      = Method{Export, budget.Exports, OnlyReads, LargeReplies}
	readSchema  = Method{ReadSchema, budget.Reads, OnlyReads, 0}
	bulkImport  = Method{Import, budget.Imports, Changes, 0}
	loadStep    = Method{Import, budget.Imports, Changes, InRestore}
	restoreStep = Method{ReadWrite, budget.Imports, Changes, InRestore}
	health      = Method{Public, budget.Connections, OnlyReads, InRestore}
	reflection  = Method{AnyKey, budget.Reads, OnlyReads, InRestore}
)

var table = map[string]Method{
	v1.PermissionsService_CheckPermission_FullMethodName:      {Check, budget.Checks, OnlyReads, Decides | Assumes | LogsChecks | RateOnly},
	v1.PermissionsService_CheckBulkPermissions_FullMethodName: bulkCheck,
	v1.ExperimentalService_BulkCheckPermission_FullMethodName: bulkCheck,
	listing.ListService_Filter_FullMethodName:                 {Check, budget.Checks, OnlyReads, Decides | Assumes | Bulk},
	// The Go client finds its nodes through this stream, whatever else it calls. Each check on it needs Check.
	checkstream.Method: {AnyKey, budget.Checks, OnlyReads, Waits | Endless | CarriesCalls},
	// Whoever is given tokens must be able to keep them short.
	reducing.TokenService_Reduce_FullMethodName: {AnyKey, budget.Reads, OnlyReads, 0},

	watching.WatchedCheckService_WatchChecks_FullMethodName:     watchChecks,
	watching.WatchedCheckService_WatchChecksBidi_FullMethodName: watchChecks,

	v1.PermissionsService_LookupResources_FullMethodName:      lookup,
	v1.PermissionsService_LookupSubjects_FullMethodName:       lookup,
	listing.ListService_Cover_FullMethodName:                  lookup,
	listing.ListService_Count_FullMethodName:                  lookup,
	v1.PermissionsService_ExpandPermissionTree_FullMethodName: {Read, budget.Lookups, OnlyReads, Decides | Assumes},
	listing.ListService_Grants_FullMethodName:                 {Read, budget.Lookups, OnlyReads, Decides | Assumes},

	v1.PermissionsService_ReadRelationships_FullMethodName:        {Read, budget.Reads, OnlyReads, 0},
	v1.PermissionsService_ExportBulkRelationships_FullMethodName:  export,
	v1.ExperimentalService_BulkExportRelationships_FullMethodName: export,
	v1.WatchService_Watch_FullMethodName:                          {Watch, budget.Watches, OnlyReads, Waits | Endless | LargeReplies},

	v1.SchemaService_ReadSchema_FullMethodName:                              readSchema,
	v1.SchemaService_ReflectSchema_FullMethodName:                           readSchema,
	v1.SchemaService_DiffSchema_FullMethodName:                              readSchema,
	v1.SchemaService_ComputablePermissions_FullMethodName:                   readSchema,
	v1.SchemaService_DependentRelations_FullMethodName:                      readSchema,
	v1.ExperimentalService_ExperimentalReflectSchema_FullMethodName:         readSchema,
	v1.ExperimentalService_ExperimentalDiffSchema_FullMethodName:            readSchema,
	v1.ExperimentalService_ExperimentalComputablePermissions_FullMethodName: readSchema,
	v1.ExperimentalService_ExperimentalDependentRelations_FullMethodName:    readSchema,

	v1.PermissionsService_WriteRelationships_FullMethodName:       {Write, budget.Writes, ChangesOnce, 0},
	changing.ChangeService_Change_FullMethodName:                  {Write, budget.Writes, ChangesOnce, Decides},
	v1.PermissionsService_DeleteRelationships_FullMethodName:      {Delete, budget.Writes, ChangesOnce, 0},
	v1.SchemaService_WriteSchema_FullMethodName:                   {WriteSchema, budget.Writes, ChangesOnce, SchemaCondition},
	v1.PermissionsService_ImportBulkRelationships_FullMethodName:  bulkImport,
	v1.ExperimentalService_BulkImportRelationships_FullMethodName: bulkImport,

	loading.StageMethod:         loadStep,
	loading.StageRowsMethod:     loadStep,
	loading.KeepMethod:          loadStep,
	loading.CommitMethod:        loadStep,
	loading.JoinMethod:          {Import, budget.Imports, Changes, InRestore | Waits},
	loading.BackupMethod:        {ReadSchema, budget.Reads, OnlyReads, InRestore},
	loading.BeginRestoreMethod:  restoreStep,
	loading.InheritMethod:       restoreStep,
	loading.FinishRestoreMethod: restoreStep,

	trail.ListMethod:   {Audit, budget.Reads, OnlyReads, 0},
	trail.UndoMethod:   {Audit, budget.Reads, Changes, 0},
	trail.FollowMethod: {Audit, budget.Reads, OnlyReads, Waits},
	trail.KeysMethod:   {Export, budget.Reads, OnlyReads, Waits},

	// These three answer UNIMPLEMENTED.
	v1.ExperimentalService_ExperimentalCountRelationships_FullMethodName:            {Read, budget.Reads, OnlyReads, 0},
	v1.ExperimentalService_ExperimentalRegisterRelationshipCounter_FullMethodName:   {ReadWrite, budget.Reads, Changes, 0},
	v1.ExperimentalService_ExperimentalUnregisterRelationshipCounter_FullMethodName: {ReadWrite, budget.Reads, Changes, 0},

	healthpb.Health_Check_FullMethodName: health,
	healthpb.Health_List_FullMethodName:  health,
	healthpb.Health_Watch_FullMethodName: health,
	// These are spelt out so that the Go client does not link their packages.
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      reflection,
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": reflection,
}
