package gateway

import (
	"fmt"
	"sync"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
)

// MethodOf returns the full name of the gRPC method that is served at a path, or nothing.
func MethodOf(path string) string { return methodsByPath()[path] }

var methodsByPath = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for _, file := range apiFiles() {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			rule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule)
			if path := rule.GetPost(); path != "" {
				names[path] = fmt.Sprintf("/%s/%s", service.FullName(), method.Name())
			}
		}
	}
	return names
})
