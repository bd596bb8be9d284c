package client_test

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const anaViews0 = "doc:0#viewer@user:ana"

func viewAt(token client.Token) client.Check {
	check := view(0)
	check.Token = token
	return check
}

// restartAll stops every process, and starts it again once between has run.
func restartAll(cluster *testcluster.Cluster, between func()) {
	cluster.CrashAll()
	between()
	for _, p := range cluster.Processes() {
		p.Start()
	}
	cluster.AwaitServing()
}

func TestNoTokenHidesAnother(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		admin, lagging := cluster.Nodes[0].Client(), cluster.Nodes[2]
		for _, v := range cluster.Voters {
			cluster.Network.Delay(v.Name, lagging.Name, 300*time.Millisecond)
		}
		c, plain := connect(t, cluster, lagging, testcluster.Key), lagging.Client()
		for name, allows := range map[string]func(old, revoked client.Token) bool{
			"a padded session": func(old, revoked client.Token) bool {
				return must.Get(c.Session(" "+old).Check(t.Context(), viewAt(revoked))).Allowed
			},
			"a padded check": func(old, revoked client.Token) bool {
				return must.Get(c.Session(revoked).Check(t.Context(), viewAt("\n"+old))).Allowed
			},
			"Newer": func(old, revoked client.Token) bool {
				return must.Get(c.Check(t.Context(), viewAt(client.Newer(" "+old, revoked)))).Allowed
			},
			"the manual's recipe": func(old, revoked client.Token) bool {
				return plain.MustAllow(wire.AtLeast(&v1.ZedToken{Token: string(revoked + "." + old)}), anaViews0)
			},
			"only a separator": func(client.Token, client.Token) bool {
				_, err := c.Session(".").Check(t.Context(), view(0))
				return status.Code(err) != codes.InvalidArgument
			},
			"garbled to a lower revision": func(old, revoked client.Token) bool {
				_, err := c.Session(old).Check(t.Context(), viewAt(revoked[:9]+"AAA"+revoked[12:]))
				return status.Code(err) != codes.InvalidArgument
			},
		} {
			old := client.Token(admin.MustWrite(testcluster.Touch(anaViews0)).GetToken())
			must.Get(c.Check(t.Context(), viewAt(old)))
			if allows(old, client.Token(admin.MustWrite(testcluster.Delete(anaViews0)).GetToken())) {
				t.Errorf("%s: the revocation's token was dropped", name)
			}
		}
	})
}

func TestTheTokenOfALostWriteIsRefusedHoweverItIsCombined(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		voter, node := cluster.Voters[0], cluster.Nodes[0]
		kept := must.Get(c.Write(t.Context(), sharing(t)))
		voterDisk, nodeDisk := voter.CopyDisk(), node.CopyDisk()
		lost := client.Token(node.Client().MustWrite(testcluster.Delete(anaViews0)).GetToken())
		restartAll(cluster, func() { voter.Disk, node.Disk = voterDisk, nodeDisk })
		time.Sleep(10 * time.Second) // The revisions pass the lost one.

		session := c.Session(kept)
		now := must.Get(session.Check(t.Context(), view(0))).Token
		if session.Token() != now {
			t.Errorf("the session keeps %q, which a node has found %q to cover", session.Token(), now)
		}
		latest, writer := viewAt(lost), c.Session(lost)
		latest.FullyConsistent = true
		must.Get(writer.Write(t.Context(), sharing(t)))
		for name, check := range map[string]func() (client.Result, error){
			"in a session":     func() (client.Result, error) { return session.Check(t.Context(), viewAt(lost)) },
			"after a write":    func() (client.Result, error) { return writer.Check(t.Context(), view(0)) },
			"by Newer":         func() (client.Result, error) { return c.Check(t.Context(), viewAt(client.Newer(now, lost))) },
			"fully consistent": func() (client.Result, error) { return c.Check(t.Context(), latest) },
		} {
			if result, err := check(); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "lost") {
				t.Errorf("%s: %+v, %v", name, result, err)
			}
		}
		if result, err := c.Check(t.Context(), viewAt(client.Newer(kept, now))); !result.Allowed {
			t.Errorf("with a token from before the copy: %v", err)
		}
	})
}

func TestEveryCallThatIsFullyConsistentHasItsTokenJudged(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keys, []byte("sso read-write,assume "+testcluster.Key+"\n"), 0o600))
	o := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring("", keys)) }}
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		voter, node := cluster.Voters[0], cluster.Nodes[0]
		kept := must.Get(c.Write(t.Context(), sharing(t)))
		voterDisk, nodeDisk := voter.CopyDisk(), node.CopyDisk()
		lost := client.Token(node.Client().MustWrite(testcluster.Delete(anaViews0)).GetToken())
		restartAll(cluster, func() { voter.Disk, node.Disk = voterDisk, nodeDisk })
		time.Sleep(10 * time.Second) // The revisions pass the lost one.

		assuming := must.Get(client.Assume(t.Context(), client.Relationship{Resource: view(1).Resource, Relation: "viewer", Subject: view(1).Subject}))
		errorOf := func(_ any, err error) error { return err }
		for token, want := range map[client.Token]codes.Code{kept: codes.OK, lost: codes.InvalidArgument, kept[1:]: codes.InvalidArgument} {
			of := client.Resources{Type: "doc", Permission: "view", Subject: view(0).Subject, Token: token, FullyConsistent: true}
			latest := view(0)
			latest.FullyConsistent = true
			for call, err := range map[string]error{
				"filter":  errorOf(c.Filter(t.Context(), of, []string{"0"})),
				"cover":   errorOf(c.Cover(t.Context(), of)),
				"count":   errorOf(c.Count(t.Context(), of, 0)),
				"check":   errorOf(c.Session(token).Check(t.Context(), latest)),
				"assumed": errorOf(c.Session(token).Check(assuming, latest)),
			} {
				if status.Code(err) != want {
					t.Errorf("%s: got %v, want %v", call, err, want)
				}
			}
		}
	})
}

// history gives the tokens of a log that has one write in each term.
type history struct {
	random  *rand.Rand
	cluster ident.Cluster
	lineage token.Lineage
	terms   token.Terms
	raft    uint64
}

func newHistory(random *rand.Rand, lineage token.Lineage) history {
	h := history{random: random, lineage: lineage}
	binary.BigEndian.PutUint64(h.cluster.Name[:], random.Uint64())
	return h
}

func (h *history) newest() client.Token {
	return client.Token(h.lineage.Encode(&h.cluster, h.terms.Stamp(h.terms.Last().First)))
}

func (h *history) begin(epoch token.EpochID, number uint32) {
	h.terms = h.terms.Then(token.Term{First: h.terms.Last().First + 1, Epoch: epoch, Number: number, Lasting: true})
}

func (h *history) elect() {
	h.raft++
	h.begin(h.terms.Last().Epoch, h.terms.Last().Draw(h.raft, h.random.Uint32()))
}

func (h *history) coldStart() { h.begin(token.EpochID(h.random.Uint32()), 0) }

func (h *history) restore() {
	*h = newHistory(h.random, must.Get(h.lineage.With(&h.cluster, h.terms, h.terms.Last().First).Then(string(h.newest()))))
	h.elect()
}

// keep returns what Newer makes of a token and those of so many further steps.
func (h *history) keep(kept client.Token, times int, step func()) client.Token {
	for range times {
		step()
		kept = client.Newer(kept, h.newest())
	}
	return kept
}

// refuses judges each part as a node does.
func (h *history) refuses(kept client.Token) bool {
	return slices.ContainsFunc(strings.Split(string(kept), token.Separator), func(part string) bool {
		at, err := h.lineage.AtLeast(&h.cluster, part)
		return err != nil || !h.terms.Has(at)
	})
}

// loseWrites returns a history that is put back to a copy of itself, and the token that was kept until then.
func loseWrites(seed uint64) (*history, client.Token) {
	h := newHistory(rand.New(rand.NewPCG(seed, 0)), "")
	kept := h.keep("", 1+h.random.IntN(40), h.elect)
	copied := h
	return &copied, h.keep(kept, 1+h.random.IntN(40), h.elect)
}

func TestNewerNeverDropsTheTokenOfAWriteThatARestoreLost(t *testing.T) {
	for seed := range uint64(10) {
		h, kept := loseWrites(seed)
		for restores := range 40 {
			kept = h.keep(h.keep(h.keep(kept, 1, h.restore), h.random.IntN(8), h.elect), h.random.IntN(8), h.coldStart)
			if !h.refuses(kept) || !strings.Contains(string(kept), string(h.newest())) {
				t.Fatalf("seed %d: after %d more restores, the token is %s", seed, restores, kept)
			}
		}
	}
}

func TestNewerKeepsTheTokenOfAWriteThatOldDisksLostThroughElections(t *testing.T) {
	for seed := range uint64(10) {
		h, kept := loseWrites(seed)
		if !h.refuses(h.keep(h.keep(kept, 3, h.coldStart), 300, h.elect)) {
			t.Errorf("seed %d: the lost write's token was dropped", seed)
		}
	}
}

func TestElectionsDoNotTakeTheRoomOfEarlierColdStarts(t *testing.T) {
	h, kept := loseWrites(0)
	if !h.refuses(h.keep(h.keep(kept, 23, h.coldStart), 50, h.elect)) {
		t.Error("the lost write's token was dropped")
	}
}

func TestNewerKeepsTheLastFewTermsHoweverManyColdStartsCameBefore(t *testing.T) {
	h := newHistory(rand.New(rand.NewPCG(0, 0)), "")
	kept := h.keep("", 50, h.coldStart)
	putBack := h // With its memory, so it goes on in the same epoch.
	if !putBack.refuses(putBack.keep(h.keep(kept, 1, h.elect), 4, putBack.elect)) {
		t.Error("the lost write's token was dropped")
	}
}

func TestNewerKeepsATokenThatItCannotRead(t *testing.T) {
	h, unread := newHistory(rand.New(rand.NewPCG(0, 0)), ""), strings.Repeat("x", 100)
	kept := string(h.keep(client.Token(unread), 100, h.coldStart))
	if rest, has := strings.CutSuffix(kept, token.Separator+unread); !has || h.refuses(client.Token(rest)) {
		t.Errorf("the token has %d characters: %s", len(kept), kept)
	}
}

func TestNewerKeepsALostWritesTokenThroughAnyColdStarts(t *testing.T) {
	if h, kept := loseWrites(0); !h.refuses(h.keep(kept, 100, h.coldStart)) {
		t.Error("the lost write's token was dropped")
	}
}

// These terms are of one epoch, as they are if the voters were put back with their memory.
func TestNewerKeepsATokenThatMayBeOfALostWrite(t *testing.T) {
	inTerm := func(term int) client.Token {
		return client.Token(token.Lineage("").Encode(new(ident.Cluster), token.Stamp{Revision: tuple.Revision(100 + term), Epoch: token.EpochID(term)}))
	}
	kept := inTerm(0)
	for term := 1; term <= 100; term++ {
		if kept = client.Newer(kept, inTerm(term)); !strings.Contains(string(kept), string(inTerm(0))) {
			t.Fatalf("the first token was dropped after %d terms", term)
		}
	}
}

// Each start of the only voter begins a history of its own.
func TestATokenOfManyHistoriesIsReducedToOne(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		var kept, last client.Token
		writer := c.Session("")
		for range 120 {
			restartAll(cluster, func() {})
			last = must.Get(writer.Write(t.Context(), sharing(t)))
			if kept = client.Newer(kept, last); len(writer.Token()) > 200 || !strings.Contains(string(writer.Token()), string(last)) {
				t.Fatalf("after the write %s, a session that only writes has the token %s", last, writer.Token())
			}
		}
		for name, long := range map[string]client.Token{"too long": kept, "cut by its column": kept[:1024]} {
			if _, err := c.Check(t.Context(), viewAt(long)); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "client.Reduce") {
				t.Errorf("a token that is %s gives %v", name, err)
			}
		}
		if reduced, err := c.Reduce(t.Context(), kept); reduced != last || err != nil {
			t.Errorf("the token is reduced to %q, %v; want %q", reduced, err, last)
		}
		if result, err := c.Session(kept).Check(t.Context(), view(0)); !result.Allowed {
			t.Errorf("a session that starts from the long token: %v", err)
		}
	})
}

func TestNoReductionDropsAPartThatANodeWouldRefuse(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		voter, node := cluster.Voters[0], cluster.Nodes[0]
		kept := must.Get(c.Write(t.Context(), sharing(t)))
		voterDisk, nodeDisk := voter.CopyDisk(), node.CopyDisk()
		lost := client.Token(node.Client().MustWrite(testcluster.Delete(anaViews0)).GetToken())
		restartAll(cluster, func() { voter.Disk, node.Disk = voterDisk, nodeDisk })
		writer := c.Session(lost)
		var now client.Token
		for range 6 {
			restartAll(cluster, func() {})
			now = must.Get(writer.Write(t.Context(), sharing(t)))
		}
		if _, err := writer.Check(t.Context(), view(0)); status.Code(err) != codes.InvalidArgument {
			t.Errorf("the session has dropped the lost write's token: %v", err)
		}
		foreign := client.Token(testcluster.Start(t, testcluster.Options{}).Nodes[0].Client().MustWriteSchema(schema).GetToken())
		for name, part := range map[string]client.Token{"lost": lost, "garbled": kept[1:], "foreign": foreign, "empty": " "} {
			both := client.Join(now, part)
			if got, err := c.Reduce(t.Context(), both); got != both || status.Code(err) != codes.InvalidArgument {
				t.Errorf("with a part that is %s: %q, %v", name, got, err)
			}
		}
		const ofSpiceDB = "GgMKATE="
		if got := must.Get(c.Reduce(t.Context(), client.Join(kept, ofSpiceDB))); token.RevisionOf(string(got)) < token.RevisionOf(string(now)) {
			t.Errorf("with a part of SpiceDB's, the token is reduced to %q, which is before %q", got, now)
		}

		restored := testcluster.Start(t, testcluster.Options{})
		restored.RestoreFrom(cluster)
		restored.Promote()
		there := connect(t, restored, restored.Nodes[0], testcluster.Key)
		since := must.Get(there.Write(t.Context(), sharing(t)))
		for both, want := range map[client.Token]client.Token{client.Join(kept, now): now, client.Join(since, now): since} {
			if got, err := there.Reduce(t.Context(), both); got != want || err != nil {
				t.Errorf("after a restore, %s is reduced to %q, %v", both, got, err)
			}
		}
	})
}
