package api

import (
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
)

// successors names the stable call that each deprecated call of ExperimentalService became.
var successors = map[string]string{
	"BulkCheckPermission":               "CheckBulkPermissions",
	"BulkImportRelationships":           "ImportBulkRelationships",
	"BulkExportRelationships":           "ExportBulkRelationships",
	"ExperimentalReflectSchema":         "ReflectSchema",
	"ExperimentalDiffSchema":            "DiffSchema",
	"ExperimentalComputablePermissions": "ComputablePermissions",
	"ExperimentalDependentRelations":    "DependentRelations",
}

// experimentalService has the services that the successors belong to.
type experimentalService struct {
	v1.UnimplementedExperimentalServiceServer
	v1.PermissionsServiceServer
	v1.SchemaServiceServer
}

// experimentalDesc gives each deprecated call its successor's handler, since their messages have the same wire form.
func experimentalDesc() *grpc.ServiceDesc {
	desc, permissions := v1.ExperimentalService_ServiceDesc, v1.PermissionsService_ServiceDesc
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for _, stable := range slices.Concat(permissions.Methods, v1.SchemaService_ServiceDesc.Methods) {
		if i := slices.IndexFunc(desc.Methods, func(m grpc.MethodDesc) bool { return successors[m.MethodName] == stable.MethodName }); i >= 0 {
			desc.Methods[i].Handler = stable.Handler
		}
	}
	for _, stable := range permissions.Streams {
		if i := slices.IndexFunc(desc.Streams, func(s grpc.StreamDesc) bool { return successors[s.StreamName] == stable.StreamName }); i >= 0 {
			desc.Streams[i].Handler = stable.Handler
		}
	}
	return &desc
}
