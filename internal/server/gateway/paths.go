package gateway

import (
	"fmt"
	"sync"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quillhouse.example/pemba/internal/server/authzen"
)

// MethodOf returns the full name of the gRPC method that is served at a path, or nothing.
func MethodOf(path string) string { return methodsByPath()[path] }

var methodsByPath = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for path, method := range routes {
		names[path] = fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	}
	for _, e := range authzen.Endpoints() {
		names[e.Path] = e.Method
	}
	return names
})

// routes yields each method that has a path.
func routes(yield func(path string, _ protoreflect.MethodDescriptor) bool) {
	for _, file := range apiFiles() {
		methods := file.Services().Get(0).Methods()
		for i := range methods.Len() {
			path := proto.GetExtension(methods.Get(i).Options(), annotations.E_Http).(*annotations.HttpRule).GetPost()
			if path != "" && !yield(path, methods.Get(i)) {
				return
			}
		}
	}
}
