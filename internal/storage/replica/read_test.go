package replica_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

var simulate = testcluster.Simulate

func snapshotAt(t *testing.T, p *testcluster.Process, revision tuple.Revision) *replica.Snapshot {
	t.Helper()
	snapshot, err := p.Node.Replica.At(t.Context(), revision)
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func TestACursorResumesOnAnyNode(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 5, Cells: 2}, func(t *testing.T, c *testcluster.Cluster) {
		ledger := testcluster.NewLedger(c.Nodes[0])
		snapshot := snapshotAt(t, c.Nodes[0], ledger.Write(20))
		ledger.Write(5)
		ledger.Verify(c.Nodes...)
		for _, filter := range []tuple.Filter{{Relation: "viewer"}, {SubjectType: "user", SubjectID: "2"}} {
			whole, end, err := c.Nodes[0].Node.Replica.Scan(t.Context(), snapshot, filter, "", 10000)
			if err != nil || end != "" {
				t.Fatalf("got cursor %q and error %v", end, err)
			}
			var paged []tuple.Tuple
			for i, cursor := 0, replica.Cursor(""); i == 0 || cursor != ""; i++ {
				r := c.Nodes[i%len(c.Nodes)].Node.Replica
				page, next, err := r.Scan(t.Context(), snapshot, filter, cursor, 1+i*3)
				if err != nil {
					t.Fatal(err)
				}
				if next != "" && (len(page) != 1+i*3 || next != r.CursorAfter(filter, page[len(page)-1].Key)) {
					t.Fatalf("page %d is short, or its cursor is not that of its last row", i)
				}
				paged, cursor = append(paged, page...), next
			}
			if !slices.Equal(paged, whole) {
				t.Errorf("%+v: pages gave %d relationships, and one scan %d, or in another order", filter, len(paged), len(whole))
			}
		}
	})
}

func TestExpiredRelationshipsDoNotExist(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *testcluster.Cluster) {
		client, r := c.Nodes[0].Client(), c.Nodes[1].Node.Replica
		client.MustWriteSchema("use expiration\ndefinition user {}\ndefinition doc { relation viewer: user | user with expiration }")
		var updates []tuple.Update
		var keys []tuple.Key
		for i := range 30 {
			u := testcluster.Touch(fmt.Sprintf("doc:%d#viewer@user:ana", i))[0]
			if u.Delete = i%3 == 2; i%3 == 1 {
				u.Expires = tuple.Time(time.Now().Add(5 * time.Second).UnixMicro())
			}
			updates, keys = append(updates, u), append(keys, u.Key)
		}
		written := snapshotAt(t, c.Nodes[1], testcluster.Revision(client.MustWrite(updates)))
		time.Sleep(10 * time.Second)
		for snapshot, kinds := range map[*replica.Snapshot]int{written: 2, r.Head(): 1} {
			found, err := r.Get(t.Context(), snapshot, keys)
			if err != nil {
				t.Fatal(err)
			}
			for i, f := range found {
				if f.Exists != (i%3 < kinds) || f.Exists && f.Payload != updates[i].Payload {
					t.Errorf("%v at revision %d: got %+v", keys[i], snapshot.Revision, f)
				}
			}
			if all, _, err := r.Scan(t.Context(), snapshot, tuple.Filter{ResourceType: "doc"}, "", 100); err != nil || len(all) != 10*kinds {
				t.Errorf("revision %d: scanned %d with error %v, want %d", snapshot.Revision, len(all), err, 10*kinds)
			}
		}
	})
}

func TestReadsFailOverAndNeverComeUpShort(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 4, Cells: 2}, func(t *testing.T, c *testcluster.Cluster) {
		entry := c.Nodes[0]
		ledger := testcluster.NewLedger(entry)
		snapshot := snapshotAt(t, entry, ledger.Write(10))
		// Silent or dead, one by one, until the entry node has only its own half of the slots.
		for i, p := range c.Nodes[1:] {
			if i%2 == 0 {
				c.Network.Cut(p.Name, entry.Name)
			} else {
				p.Crash()
			}
			err := ledger.Compare(entry, snapshot)
			if i < len(c.Nodes)-4 && err != nil {
				t.Errorf("without %d nodes: %v", i+1, err)
			}
			if i == len(c.Nodes)-2 && err == nil {
				t.Error("a scan succeeded although half of the slots were unreachable")
			}
		}
	})
}

// recorder checks the promises made to an Observer.
type recorder struct {
	t       *testing.T
	replica *replica.Replica

	mu      sync.Mutex
	at      tuple.Revision
	updates int
}

func (o *recorder) Reset(head *replica.Snapshot) { o.at = head.Revision }

func (o *recorder) Apply(records []list.Resolved, head *replica.Snapshot) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if published := o.replica.Head().Revision; published != o.at {
		o.t.Errorf("the head is %d before the observer has passed %d", published, o.at)
	}
	for i, record := range records {
		if o.at++; record.Revision != o.at {
			o.t.Errorf("got revision %d, want %d", record.Revision, o.at)
		}
		if record.Kind == change.Schema && (i < len(records)-1 || head.SchemaRevision != record.Revision) {
			o.t.Errorf("the schema of revision %d does not end its batch", record.Revision)
		}
		o.updates += len(record.Updates)
	}
	if head.Revision != o.at {
		o.t.Errorf("the head given is %d after record %d", head.Revision, o.at)
	}
}

func TestObserversSeeEveryRecordBeforeTheHead(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, c *testcluster.Cluster) {
		late := c.Nodes[1]
		o := &recorder{t: t, replica: late.Node.Replica}
		o.replica.Observe(o)
		// Held back, the records arrive in one batch.
		for _, p := range c.Processes() {
			c.Network.Cut(p.Name, late.Name)
		}
		ledger := testcluster.NewLedger(c.Nodes[0])
		before := ledger.Write(3)
		c.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema + "\ndefinition team {}")
		after := ledger.Write(3)
		for _, p := range c.Processes() {
			c.Network.Heal(p.Name, late.Name)
		}
		if snapshotAt(t, late, after).Schema.Definition("team") == nil || snapshotAt(t, late, before).Schema.Definition("team") != nil {
			t.Error("a snapshot has another revision's schema")
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.updates != 6*30 {
			t.Errorf("saw %d updates, want %d", o.updates, 6*30)
		}
	})
}
