package gateway

import (
	"encoding/json"
	"net/http"
	"sync"

	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/server/authzen"
)

// serveOpenAPI describes the HTTP API, from the descriptors that route it.
func serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(openAPI()) // It fails only if the client has gone.
}

type object = map[string]any

// schemas holds the JSON schema of each message, by its name.
type schemas object

var openAPI = sync.OnceValue(func() []byte {
	s, paths := schemas{}, object{}
	if err := json.Unmarshal(authzen.Schemas, &s); err != nil {
		panic(err) // It depends on nothing but the program.
	}
	failure := s.message(new(status.Status).ProtoReflect().Descriptor())
	add := func(path, service, name, description string, request, response object) {
		content := func(schema object) object { return object{"application/json": object{"schema": schema}} }
		paths[path] = object{"post": object{
			"operationId": name, "tags": []string{service}, "requestBody": object{"required": true, "content": content(request)},
			"responses": object{
				"200":     object{"description": description, "content": content(response)},
				"default": object{"description": "An error.", "content": content(failure)},
			},
		}}
	}
	for path, method := range routes {
		description, response := "The answer.", s.message(method.Output())
		if method.IsStreamingServer() {
			description = "One of these on each line."
			response = object{"type": "object", "properties": object{"result": response, "error": failure}}
		}
		add(path, string(method.Parent().Name()), string(method.Name()), description, s.message(method.Input()), response)
	}
	// These have the fields that the linked version of authzed-go lacks.
	s.addFields("authzed.api.v1.LookupResourcesRequest", new(listing.BatchedLookupRequest).ProtoReflect().Descriptor())
	s.addFields("authzed.api.v1.LookupResourcesResponse", new(listing.BatchedLookupResponse).ProtoReflect().Descriptor())
	for _, e := range authzen.Endpoints() {
		add(e.Path, "AuthZEN", e.Name, "The answer.", reference(e.Request), reference(e.Response))
	}
	text, _ := json.Marshal(object{ // It holds only maps, lists and strings.
		"openapi": "3.1.0", "info": object{"title": "Pemba", "version": "1"}, "paths": paths, "security": []object{{"key": []string{}}},
		"components": object{"schemas": s, "securitySchemes": object{"key": object{"type": "http", "scheme": "bearer"}}},
	})
	return text
})

func reference(name string) object { return object{"$ref": "#/components/schemas/" + name} }

// message adds a message and those that it contains.
func (s schemas) message(m protoreflect.MessageDescriptor) object {
	name := string(m.FullName())
	switch name {
	case "google.protobuf.Struct", "google.protobuf.Any":
		return object{"type": "object", "additionalProperties": true}
	case "google.protobuf.Timestamp":
		return object{"type": "string", "format": "date-time"}
	case "google.protobuf.Duration":
		return object{"type": "string"}
	}
	if s[name] == nil {
		s[name] = object{"type": "object", "properties": object{}}
		s.addFields(name, m)
	}
	return reference(name)
}

func (s schemas) addFields(name string, from protoreflect.MessageDescriptor) {
	properties := s[name].(object)["properties"].(object)
	for i := range from.Fields().Len() {
		switch f := from.Fields().Get(i); {
		case f.IsMap():
			properties[f.JSONName()] = object{"type": "object", "additionalProperties": s.value(f.MapValue())}
		case f.IsList():
			properties[f.JSONName()] = object{"type": "array", "items": s.value(f)}
		case f.Message() != nil: // A response has null for a message that is not set.
			properties[f.JSONName()] = object{"anyOf": []object{s.value(f), {"type": "null"}}}
		default:
			properties[f.JSONName()] = s.value(f)
		}
	}
}

func (s schemas) value(f protoreflect.FieldDescriptor) object {
	switch f.Kind() {
	case protoreflect.MessageKind:
		return s.message(f.Message())
	case protoreflect.EnumKind:
		var names []protoreflect.Name
		for i := range f.Enum().Values().Len() {
			names = append(names, f.Enum().Values().Get(i).Name())
		}
		return object{"type": "string", "enum": names}
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind, protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return object{"type": "integer"}
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		return object{"type": "number"}
	default: // Bytes and 64-bit integers are written as strings too.
		return object{"type": "string"}
	}
}
