package tuple

import "strings"

// Filter selects relationships. An empty field matches anything.
type Filter struct {
	ResourceType     string
	ResourceID       string
	ResourceIDPrefix string
	Relation         string
	SubjectType      string
	SubjectID        string
	// SubjectRelation is compared only when HasSubjectRelation is set; empty then selects plain subjects.
	SubjectRelation    string
	HasSubjectRelation bool
}

// Matches reports whether the filter selects the relationship.
func (f Filter) Matches(k Key) bool {
	return matches(f.ResourceType, k.Resource.Type) &&
		matches(f.ResourceID, k.Resource.ID) &&
		strings.HasPrefix(k.Resource.ID, f.ResourceIDPrefix) &&
		matches(f.Relation, k.Relation) &&
		matches(f.SubjectType, k.Subject.Type) &&
		matches(f.SubjectID, k.Subject.ID) &&
		(!f.HasSubjectRelation || f.SubjectRelation == k.Subject.Relation)
}

func matches(want, got string) bool { return want == "" || want == got }

// Filter returns the filter that selects this relationship alone.
func (k Key) Filter() Filter {
	return Filter{
		ResourceType: k.Resource.Type, ResourceID: k.Resource.ID, Relation: k.Relation,
		SubjectType: k.Subject.Type, SubjectID: k.Subject.ID,
		SubjectRelation: k.Subject.Relation, HasSubjectRelation: true,
	}
}
