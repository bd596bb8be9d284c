// Package authzen answers the OpenID AuthZEN Authorization API 1.0, which API gateways speak.
//
// It only translates. Each request becomes calls of the ordinary API under the caller's own key, so access, limits and
// consistency are those of the calls. Only a definite permission is a decision of true, or a result of a search.
package authzen

import (
	"context"
	_ "embed"
	"encoding/json"
	"net/http"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"
)

// DiscoveryPattern is where Discovery is served.
const DiscoveryPattern = "GET /.well-known/authzen-configuration"

// PathPrefix begins the path of each Endpoint.
const PathPrefix = "/access/v1/"

// Schemas is a JSON object with the OpenAPI schema of each request and response.
//
//go:embed schemas.json
var Schemas []byte

// Service is the API that requests are translated to. A call's context must have its budget.Grant.
type Service struct {
	Permissions v1.PermissionsServiceClient
	Schema      v1.SchemaServiceClient
	Validate    Validate
}

// Validate returns, for each item, the error with which it or its token would make a whole bulk check fail, and one
// token that covers all the sound ones. An item's token may be empty. It fails if it cannot tell.
type Validate func(_ context.Context, items []*v1.CheckBulkPermissionsRequestItem, tokens []string) (refusals []error, covering string, _ error)

// Endpoint is one of the standard's calls.
type Endpoint struct {
	Path string
	// Name is its name in the discovery document.
	Name string
	// Method is the call of the ordinary API that it counts as.
	Method string
	// Request and Response are names in Schemas.
	Request, Response string

	answer func(Service, context.Context, object) (any, error)
}

// Endpoints lists the calls.
func Endpoints() []Endpoint {
	const check, bulk = v1.PermissionsService_CheckPermission_FullMethodName, v1.PermissionsService_CheckBulkPermissions_FullMethodName
	const subjects, resources = v1.PermissionsService_LookupSubjects_FullMethodName, v1.PermissionsService_LookupResources_FullMethodName
	return []Endpoint{
		{PathPrefix + "evaluation", "access_evaluation_endpoint", check, "authzen.Evaluation", "authzen.Decision", Service.evaluate},
		{PathPrefix + "evaluations", "access_evaluations_endpoint", bulk, "authzen.Evaluations", "authzen.Decisions", Service.evaluateAll},
		{PathPrefix + "search/subject", "search_subject_endpoint", subjects, "authzen.Search", "authzen.Results", Service.searchSubjects},
		{PathPrefix + "search/resource", "search_resource_endpoint", resources, "authzen.Search", "authzen.Results", Service.searchResources},
		{PathPrefix + "search/action", "search_action_endpoint", bulk, "authzen.Search", "authzen.Results", Service.searchActions},
	}
}

// Answer returns the JSON that answers a request.
func (s Service) Answer(ctx context.Context, e Endpoint, request *structpb.Struct) ([]byte, error) {
	if err := refuseUnheeded(request, e.Path == PathPrefix+"evaluations"); err != nil {
		return nil, err
	}
	response, err := e.answer(s, ctx, newObject(request))
	if err != nil {
		return nil, err
	}
	return json.Marshal(response)
}

// Discovery lists the endpoints, at the address by which the client came. It needs no key.
func Discovery(w http.ResponseWriter, r *http.Request) {
	base := "http://" + r.Host
	if r.URL.Scheme == "https" || r.Header.Get("X-Forwarded-Proto") == "https" {
		base = "https://" + r.Host
	}
	document := map[string]string{"policy_decision_point": base}
	for _, e := range Endpoints() {
		document[e.Name] = base + e.Path
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store") // It repeats the request's headers.
	_ = json.NewEncoder(w).Encode(document)     // It fails only if the client has gone.
}
