package lookup

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
)

func TestAnIntersectionIsWalkedByTheWildcardsThatAreStored(t *testing.T) {
	firms := randomcase.Step{Schema: must.Get(schema.Compile(`definition user {}
definition firm { relation member: user }
definition file {
	relation firm: firm
	relation viewer: user | user:*
	permission view = viewer & firm->member
}`))}
	for _, many := range []string{"file:f%d#firm@firm:ours", "file:f%d#viewer@user:*"} {
		few := []string{"firm:ours#member@user:ana", "file:a#viewer@user:ana", "file:a#firm@firm:ours", "file:b#viewer@user:*", "file:b#firm@firm:ours"}
		w := worldOf(&randomcase.Case{Steps: []randomcase.Step{firms, touch(few, 3*ManyPublic, many)}}, 2)
		found := must.Get(w.resources(t, query("file:any#view@user:ana")).all(0, w.engine()))
		if len(found) != 2 || w.rows.Load() > ManyPublic+10 {
			t.Errorf("beside many like %s, it read %d rows for %v", many, w.rows.Load(), found)
		}
	}
}
