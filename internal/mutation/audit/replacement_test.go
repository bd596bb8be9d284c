package audit

import (
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestAnAlteredRowReplacesAnotherOnlyIfItGainedAndTheOtherLost(t *testing.T) {
	lasting, brief := tuple.Payload{}, tuple.Payload{Expires: 100}
	office, home := tuple.Payload{Caveat: "near", Context: "office"}, tuple.Payload{Caveat: "near", Context: "home"}
	altered := func(text string, change [2]tuple.Payload) *row {
		return &row{
			Key: tuple.MustParse(text).Key, set: true,
			before: replica.Found{Exists: true, Payload: change[0]}, left: replica.Found{Exists: true, Payload: change[1]},
		}
	}
	for name, c := range map[string]struct {
		kept, revoked [2]tuple.Payload
		replaces      bool
	}{
		"a condition moves":    {[2]tuple.Payload{lasting, office}, [2]tuple.Payload{office, lasting}, true},
		"contexts are swapped": {[2]tuple.Payload{office, home}, [2]tuple.Payload{home, office}, true},
		"an expiry moves":      {[2]tuple.Payload{lasting, brief}, [2]tuple.Payload{brief, lasting}, true},
		"both are limited":     {[2]tuple.Payload{lasting, office}, [2]tuple.Payload{lasting, brief}, false},
		"both are widened":     {[2]tuple.Payload{brief, lasting}, [2]tuple.Payload{office, lasting}, false},
	} {
		kept, revoked := altered("group:sales#member@user:cy", c.kept), altered("group:legal#member@user:cy", c.revoked)
		revoked.superseded = 7
		u := Undo{replacements: []*row{kept, revoked}}
		if stands := u.lossesAt(1).against(kept) != 0; stands != c.replaces {
			t.Errorf("%s: the revocation stands against the undo: %t", name, stands)
		}
	}
}

func TestARowIsNotItsOwnLostReplacement(t *testing.T) {
	expired := &row{
		Key: tuple.MustParse("doc:plan#banned@user:cy").Key, set: true, leftAt: 7,
		before: replica.Found{Exists: true, Payload: tuple.Payload{Caveat: "near"}}, left: replica.Found{Exists: true, Payload: tuple.Payload{Expires: 100}},
	}
	u := Undo{replacements: []*row{expired}}
	if revision := u.lossesAt(200).against(expired); revision != 0 {
		t.Errorf("revision %d stands against the undo", revision)
	}
}
