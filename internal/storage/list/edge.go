package list

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Edge is a relationship with IDs in place of its names.
type Edge struct {
	Kind              *plan.Kind
	Resource, Subject ident.ID
	tuple.Payload
}
