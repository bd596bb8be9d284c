package plan

import "quillhouse.example/pemba/internal/model/tuple"

// Filter returns the narrowest filter that selects every relationship of the kind.
func (k *Kind) Filter() tuple.Filter {
	f := tuple.Filter{
		ResourceType: k.Relation.Type.Name, Relation: k.Relation.Name,
		SubjectType: k.Subject.Name, SubjectRelation: k.SubjectRelation(), HasSubjectRelation: true,
	}
	if k.Wildcard {
		f.SubjectID = tuple.Wildcard
	}
	return f
}
