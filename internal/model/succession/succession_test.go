package succession

import (
	"testing"

	"quillhouse.example/pemba/internal/model/token"
)

const name = "clusterA"

func promoted(t *testing.T, c Cluster, number uint32, named ...ID) Cluster {
	t.Helper()
	var isNews bool
	if c.Promotion, isNews = c.Promote(number, c.Epochs.Last().First+5, named); !isNews {
		t.Fatalf("promotion %d has changed nothing", number)
	}
	return c
}

func TestAForkEndsThePromotionBeforeIt(t *testing.T) {
	live := promoted(t, Cluster{Name: name}, 1)
	restarted, staging := live, live
	restarted.Epochs = live.Epochs.Then(token.Epoch{First: 20, ID: 7})
	staging.Epochs = live.Epochs.ThenFork(token.Epoch{First: 20, ID: 7}, 0)
	if got := restarted.Identity(); got.ID != live.Identity().ID || !got.Succeeds(FirstID(name), Differs) {
		t.Errorf("after a cold start the cluster is %+v", got)
	}
	if got := staging.Identity(); got.ID == live.Identity().ID || len(got.Replaces) > 0 {
		t.Errorf("after a fork the cluster is %+v", got)
	}
	if got := promoted(t, staging, 2).Identity(); !got.Succeeds(live.Identity().ID, Differs) || !got.Succeeds(FirstID(name), Differs) {
		t.Errorf("after its own promotion the fork is %+v", got)
	}
	if got := promoted(t, staging, 2, "00000000-00000009").Identity(); got.Succeeds(live.Identity().ID, Differs) {
		t.Errorf("a fork that was promoted in place of another is %+v", got)
	}
}

// A client's node may acknowledge a write that follows the promotion before it has applied either.
func TestACopyOfAPromotionDoesNotReplaceTheHistoryThatMadeIt(t *testing.T) {
	c := Cluster{Name: name, Epochs: token.Epochs("").Then(token.Epoch{First: 10, ID: 7})}
	c = promoted(t, c, 1)
	c.Epochs = c.Epochs.Then(token.Epoch{First: 30, ID: 8})
	for epoch, want := range map[token.EpochID]bool{0: true, 7: false, 99: true} {
		if got := c.Identity().Succeeds(FirstID(name), c.RelationTo(epoch, false)); got != want {
			t.Errorf("a client of epoch %d follows: %v", epoch, got)
		}
	}
}

func TestAPromotionIsRepeatedOnlyAfterAColdStartOrForAnotherCluster(t *testing.T) {
	c := promoted(t, Cluster{Name: name}, 1)
	if _, isNews := c.Promote(2, 9, nil); isNews {
		t.Error("the same promotion is made again")
	}
	for i := range uint32(2 * MaxReplaced) {
		c = promoted(t, c, 2+i, idOf("clusterB", i))
	}
	if got := len(c.Promotion.Replaces); got != MaxReplaced {
		t.Errorf("it replaces %d clusters", got)
	}
	c.Epochs = c.Epochs.Then(token.Epoch{First: 30, ID: 8})
	if !promoted(t, c, 999).Identity().Succeeds(c.Identity().ID, Differs) {
		t.Error("disks that were put back do not replace those with the same ID")
	}
}

func TestOnlyAWholeIDIsParsed(t *testing.T) {
	if id, err := ParseID(" " + string(FirstID(name)) + "\n"); id != FirstID(name) || err != nil {
		t.Errorf("got %q, %v", id, err)
	}
	for _, text := range []string{"", "9f3a1c22", "9f3a1c22-0", "9F3A1C22-00000000", "9f3a1c22-00000000,"} {
		if _, err := ParseID(text); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
