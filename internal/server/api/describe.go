package api

import (
	"path"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/watching"
)

// These are the services that Pemba adds to SpiceDB's, and that have no .proto file.
var (
	checkStreamDesc = &grpc.ServiceDesc{ServiceName: checkstream.Service, HandlerType: (*any)(nil), Streams: []grpc.StreamDesc{
		streamMethod(checkstream.Method, clientStreams|serverStreams, (*checkService).streamChecks),
	}}
	loadingDesc = &grpc.ServiceDesc{ServiceName: loading.Service, HandlerType: (*any)(nil), Methods: []grpc.MethodDesc{
		loadingMethod(loading.KeepMethod, (*importService).keepParts),
		loadingMethod(loading.JoinMethod, (*importService).joinLoad),
		loadingMethod(loading.CommitMethod, (*importService).commitLoad),
		loadingMethod(loading.BackupMethod, (*importService).chooseBackup),
		loadingMethod(loading.BeginRestoreMethod, (*importService).beginRestore),
		loadingMethod(loading.InheritMethod, (*importService).inherit),
		loadingMethod(loading.FinishRestoreMethod, (*importService).finishRestore),
	}, Streams: []grpc.StreamDesc{
		streamMethod(loading.StageMethod, clientStreams, (*importService).stageBatches),
		streamMethod(loading.StageRowsMethod, clientStreams, (*importService).stageRows),
	}}
	auditDesc = &grpc.ServiceDesc{ServiceName: trail.Service, HandlerType: (*any)(nil), Streams: []grpc.StreamDesc{
		streamMethod(trail.ListMethod, serverStreams, selecting((*auditCall).list)),
		streamMethod(trail.UndoMethod, serverStreams, selecting((*auditCall).undo)),
		streamMethod(trail.FollowMethod, serverStreams, (*auditService).sendChanges),
		streamMethod(trail.KeysMethod, serverStreams, (*auditService).sendKeys),
	}}
)

func ownServices() []*grpc.ServiceDesc {
	return []*grpc.ServiceDesc{checkStreamDesc, loadingDesc, auditDesc}
}

// senders says which ends of a stream send several messages.
type senders uint8

const clientStreams, serverStreams senders = 1, 2

func streamMethod[Service any](name string, s senders, handle func(Service, grpc.ServerStream) error) grpc.StreamDesc {
	return grpc.StreamDesc{
		StreamName: path.Base(name), ClientStreams: s&clientStreams != 0, ServerStreams: s&serverStreams != 0,
		Handler: func(impl any, stream grpc.ServerStream) error { return handle(impl.(Service), stream) },
	}
}

// Services returns those that Register adds, but for health and reflection.
func Services() []*grpc.ServiceDesc {
	return append(ownServices(), &v1.PermissionsService_ServiceDesc, &v1.SchemaService_ServiceDesc, &v1.WatchService_ServiceDesc, &v1.ExperimentalService_ServiceDesc,
		&listing.ListService_ServiceDesc, &changing.ChangeService_ServiceDesc, &reducing.TokenService_ServiceDesc, &watching.WatchedCheckService_ServiceDesc)
}

// describeOwnServices gives reflection their descriptors. All their messages but one are a BytesValue.
var describeOwnServices = sync.OnceFunc(func() {
	file := &descriptorpb.FileDescriptorProto{
		Name: new("pemba/v1/services.proto"), Package: new("pemba.v1"), Syntax: new("proto3"),
		Dependency: []string{wrapperspb.File_google_protobuf_wrappers_proto.Path(), v1.File_authzed_api_v1_permission_service_proto.Path()},
	}
	nameOf := func(m proto.Message) *string { return new("." + string(proto.MessageName(m))) }
	for _, desc := range ownServices() {
		service := &descriptorpb.ServiceDescriptorProto{Name: new(path.Ext(desc.ServiceName)[1:])}
		methods := desc.Streams
		for _, m := range desc.Methods {
			methods = append(methods, grpc.StreamDesc{StreamName: m.MethodName})
		}
		for _, m := range methods {
			var request proto.Message = &wrapperspb.BytesValue{}
			if "/"+desc.ServiceName+"/"+m.StreamName == loading.StageMethod {
				request = &v1.ImportBulkRelationshipsRequest{}
			}
			service.Method = append(service.Method, &descriptorpb.MethodDescriptorProto{
				Name: &m.StreamName, InputType: nameOf(request), OutputType: nameOf(&wrapperspb.BytesValue{}),
				ClientStreaming: &m.ClientStreams, ServerStreaming: &m.ServerStreams,
			})
		}
		file.Service = append(file.Service, service)
	}
	described, err := protodesc.NewFile(file, protoregistry.GlobalFiles)
	if err == nil {
		err = protoregistry.GlobalFiles.RegisterFile(described)
	}
	if err != nil {
		panic(err) // It depends on nothing but the program.
	}
})
