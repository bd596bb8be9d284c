package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/examples/postgres/library"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// crasher ends a third of the deliveries before Pemba gets their write, and a third just after it has saved it.
type crasher struct {
	// before and after count those.
	before, after atomic.Int64

	mu     sync.Mutex // guards the fields below
	random *rand.Rand
	// late sends the writes of the first sort, as a server that had only stalled would.
	late []func(*client.Client) error
}

func (c *crasher) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !strings.HasSuffix(method, "Relationships") {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.random.IntN(3) {
	case 0:
		sent, _ := metadata.FromOutgoingContext(ctx)
		keyed := metadata.NewOutgoingContext(context.Background(), metadata.MD{wire.IdempotencyKey: sent.Get(wire.IdempotencyKey)})
		c.late = append(c.late, func(pemba *client.Client) error {
			return pemba.Invoke(keyed, method, request, proto.Clone(reply.(proto.Message)))
		})
		c.before.Add(1)
	case 1:
		_ = invoke(ctx, method, request, reply, conn, options...)
		c.after.Add(1)
	default:
		return invoke(ctx, method, request, reply, conn, options...)
	}
	return errors.New("the server has crashed")
}

// changeSomething makes one change to one of the few newest documents, so that servers often meet.
func changeSomething(ctx context.Context, l library.Library, random *rand.Rand, created *atomic.Int64) error {
	id, folder := fmt.Sprint(created.Load()-random.Int64N(3)), fmt.Sprint(random.IntN(3))
	switch random.IntN(10) {
	case 0, 1:
		return l.Create(ctx, fmt.Sprint(created.Add(1)), folder, "Notes")
	case 2:
		return l.Delete(ctx, id)
	default:
		return l.Move(ctx, id, folder)
	}
}

func TestTheStoresAgreeAfterCrashes(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	steady, crashes := s.connect(), &crasher{random: rand.New(rand.NewPCG(1, 0))}
	must.Do(steady.SetUp(ctx))

	var servers sync.WaitGroup
	var created atomic.Int64
	var stopped atomic.Bool
	for seed := range uint64(4) {
		l, random := s.connect(grpc.WithUnaryInterceptor(crashes.intercept)), rand.New(rand.NewPCG(seed, 1))
		servers.Go(func() {
			for !stopped.Load() && ctx.Err() == nil {
				if errors.Join(changeSomething(ctx, l, random, &created), errorOf(l.Deliver(ctx))) != nil {
					time.Sleep(5 * time.Millisecond)
				}
			}
		})
	}
	for round := range int64(3) {
		for deadline := time.Now().Add(2 * time.Minute); min(crashes.before.Load(), crashes.after.Load()) < 30*(round+1); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the servers deliver nothing")
			}
		}
		s.crash()
		s.start()
	}
	stopped.Store(true)
	servers.Wait()

	token := must.Get(steady.Deliver(ctx))
	want := must.Get(pgx.CollectRows(must.Get(s.pool.Query(ctx, `SELECT id || ' in ' || folder FROM documents ORDER BY 1`)), pgx.RowTo[string]))
	if got := parents(ctx, steady, wire.Exactly(&v1.ZedToken{Token: string(token)})); len(want) == 0 || !slices.Equal(got, want) {
		t.Fatalf("Pemba has %q, and PostgreSQL %q", got, want)
	}
	for _, send := range crashes.late {
		must.Do(send(steady.Pemba))
	}
	if got := parents(ctx, steady, wire.Latest()); !slices.Equal(got, want) {
		t.Errorf("after the late writes Pemba has %q, and PostgreSQL %q", got, want)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func parents(ctx context.Context, l library.Library, at *v1.Consistency) (rows []string) {
	stream := must.Get(v1.NewPermissionsServiceClient(l.Pemba).ReadRelationships(ctx, &v1.ReadRelationshipsRequest{
		Consistency: at, RelationshipFilter: &v1.RelationshipFilter{ResourceType: "document"},
	}))
	for {
		found, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return slices.Sorted(slices.Values(rows))
		}
		r := must.Get(found, err).GetRelationship()
		rows = append(rows, r.GetResource().GetObjectId()+" in "+r.GetSubject().GetObject().GetObjectId())
	}
}

// mayView asks at the newest snapshot.
func mayView(ctx context.Context, l library.Library, user, document string) bool {
	return must.Get(l.Pemba.Check(ctx, client.Check{
		Resource: client.Object{Type: "document", ID: document}, Permission: "view", Subject: client.Object{Type: "user", ID: user}, FullyConsistent: true,
	})).Allowed
}

// withOpenFolder returns a library whose documents are in a folder that Ana may view.
func (s stores) withOpenFolder(documents ...string) library.Library {
	l, ctx := s.connect(), s.t.Context()
	must.Do(l.SetUp(ctx))
	must.Get(l.Write(ctx, library.Add("folder:open", "viewer", "user:ana")))
	for _, id := range documents {
		must.Do(l.Create(ctx, id, "open", "Notes"))
	}
	must.Get(l.Deliver(ctx))
	return l
}

// before returns a server that runs a function before each unary call, and fails the call if that fails.
func (s stores) before(each func(request any) error) library.Library {
	return s.connect(grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if err := each(request); err != nil {
				return err
			}
			return invoke(ctx, method, request, reply, conn, options...)
		}))
}

func TestAWidelySharedDocumentIsDeletedAndItsBansLast(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("wide", "plan")
	must.Get(l.Write(ctx, library.Add("document:wide", "viewer", "user:zed"), library.Add("document:wide", "banned", "user:zed"),
		library.Add("document:wide", "banned", "user:ana")))
	for batch := range 101 { // One call deletes at most 100,000.
		shares := make([]*v1.RelationshipUpdate, 1000)
		for i := range shares {
			shares[i] = library.Add("document:wide", "viewer", fmt.Sprintf("user:%d-%d", batch, i))
		}
		must.Get(l.Write(ctx, shares...))
	}
	must.Do(errors.Join(l.Delete(ctx, "wide"), l.Move(ctx, "plan", "private")))
	_, err := s.before(func(any) error {
		if mayView(ctx, l, "zed", "wide") || mayView(ctx, l, "ana", "wide") {
			t.Error("a ban went before its grant")
		}
		return nil
	}).Deliver(ctx)
	if left := parents(ctx, l, wire.Latest()); err != nil || !slices.Equal(left, []string{"plan in private"}) {
		t.Errorf("%d relationships are left: %v", len(left), err)
	}
}

func TestADocumentsNewestChangeTakesItsEarlierOnesPastABacklog(t *testing.T) {
	s, ctx, ids := startStores(t), t.Context(), strings.Fields("plan a b c d e")
	l := s.withOpenFolder(ids...)
	for _, id := range ids {
		must.Do(l.Move(ctx, id, "archive"))
	}
	must.Do(l.Move(ctx, "plan", "private"))
	var sent []string
	must.Get(s.before(func(request any) error {
		if write, ok := request.(*v1.WriteRelationshipsRequest); ok {
			sent = append(sent, write.Updates[0].Relationship.Resource.ObjectId)
		}
		return nil
	}).Deliver(ctx))
	if got := strings.Join(sent, " "); got != "plan plan e d c b a" {
		t.Errorf("the changes went in the order %s", got)
	}
}

func TestAChangeThatIsRefusedHoldsUpOnlyItsOwnDocument(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("odd", "plan")
	must.Do(errors.Join(l.Move(ctx, "odd", "full"), l.Move(ctx, "odd", "last"), l.Move(ctx, "plan", "private")))
	_, err := s.before(func(request any) error {
		if strings.Contains(fmt.Sprint(request), "open") && strings.Contains(fmt.Sprint(request), "full") {
			return status.Error(codes.FailedPrecondition, "the object is too large")
		}
		return nil
	}).Deliver(ctx)
	if got := parents(ctx, l, wire.Latest()); err == nil || !slices.Equal(got, []string{"odd in open", "plan in private"}) {
		t.Errorf("Pemba has %q: %v", got, err)
	}
	must.Get(l.Deliver(ctx))
	if got := parents(ctx, l, wire.Latest()); !slices.Equal(got, []string{"odd in last", "plan in private"}) {
		t.Errorf("once it takes the change, Pemba has %q", got)
	}
}

func TestADeletionThatFailsHoldsUpNoLaterRevocation(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("gone", "denied", "unavailable", "slow")
	must.Do(l.Delete(ctx, "gone"))
	for _, failure := range []struct {
		moved string
		code  codes.Code
	}{{"denied", codes.PermissionDenied}, {"unavailable", codes.Unknown}, {"slow", codes.Canceled}} { // The client reports the second as UNAVAILABLE, with no retry.
		must.Do(l.Move(ctx, failure.moved, "private"))
		limited, expire := context.WithCancel(ctx)
		_, err := s.before(func(request any) error {
			if _, deletes := request.(*v1.DeleteRelationshipsRequest); !deletes {
				return nil
			}
			if failure.code == codes.Canceled { // It has taken all the caller's time.
				expire()
			}
			return status.Error(failure.code, "no deletion succeeds")
		}).Deliver(limited)
		if expire(); err == nil || mayView(ctx, l, "ana", failure.moved) {
			t.Errorf("beside %v, the move has not revoked Ana's access: %v", failure.code, err)
		}
	}
	if must.Get(l.Deliver(ctx)); mayView(ctx, l, "ana", "gone") {
		t.Error("the deletion was lost")
	}
}

func (s stores) failingDeletionsSlowly(tries *int) library.Library {
	return s.before(func(request any) error {
		if _, deletes := request.(*v1.DeleteRelationshipsRequest); !deletes {
			return nil
		}
		*tries++
		time.Sleep(6 * time.Second)
		return errors.New("its node is down")
	})
}

func TestARowThatFailsSlowlyDoesNotTakeEveryDeliverysTurn(t *testing.T) {
	t.Parallel()
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("gone", "plan")
	must.Do(l.Delete(ctx, "gone"))
	tries := 0
	slow := s.failingDeletionsSlowly(&tries)
	_, first := slow.Deliver(ctx)
	must.Do(l.Move(ctx, "plan", "private"))
	if token, err := slow.Deliver(ctx); first == nil || err == nil || token == "" || tries != 1 || mayView(ctx, l, "ana", "plan") {
		t.Errorf("after %d tries of the deletion, the second delivery gave %q, %v", tries, token, err)
	}
	must.Get(l.DB.Exec(ctx, "UPDATE outbox SET due = due - interval '30s'"))
	if must.Get(l.Deliver(ctx)); mayView(ctx, l, "ana", "gone") {
		t.Error("the deletion was lost")
	}
}

func TestAServerThatStallsInADeliveryIsGivenUp(t *testing.T) {
	t.Parallel()
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder()
	must.Do(l.Create(ctx, "plan", "open", "Notes"))
	stalled, woken := make(chan struct{}), make(chan struct{})
	stall := sync.OnceFunc(func() {
		close(stalled)
		<-woken
	})
	first := s.before(func(any) error {
		stall()
		return nil
	})
	var running sync.WaitGroup
	running.Go(func() { _, _ = first.Deliver(ctx) }) // It has lost its connection when it wakes.
	<-stalled

	must.Do(l.Move(ctx, "plan", "private"))
	patient, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	_, err := l.Deliver(patient)
	close(woken)
	running.Wait()
	if err != nil || mayView(ctx, l, "ana", "plan") {
		t.Errorf("the move has not revoked Ana's access: %v", err)
	}
}

// turnTracer reports how the first wait for the servers' lock has ended.
type turnTracer chan error

func (turnTracer) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	return context.WithValue(ctx, locksKey{}, strings.Contains(query.SQL, "FOR UPDATE"))
}

type locksKey struct{}

func (ended turnTracer) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, result pgx.TraceQueryEndData) {
	if ctx.Value(locksKey{}) == true && len(ended) == 0 {
		ended <- result.Err
	}
}

// The waiting delivery may be the stalled server's too, and would keep the turn for as long again.
func TestADeliveryThatWaitsBehindAStalledOneDoesNotInheritItsTurn(t *testing.T) {
	t.Parallel()
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("plan")
	must.Do(l.Move(ctx, "plan", "private"))
	stalled := must.Get(s.pool.Begin(ctx))
	must.Get(stalled.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = '1min'; SELECT FROM delivered FOR UPDATE"))

	config, ended := s.pool.Config(), make(turnTracer, 1)
	config.ConnConfig.Tracer = ended
	pool := must.Get(pgxpool.NewWithConfig(ctx, config))
	defer pool.Close()
	l.DB = pool
	delivered := make(chan error)
	go func() { delivered <- errorOf(l.Deliver(ctx)) }()
	if <-ended == nil {
		t.Error("it got the turn without asking again")
	}
	_ = stalled.Rollback(ctx)
	if err := <-delivered; err != nil || mayView(ctx, l, "ana", "plan") {
		t.Errorf("the move has not revoked Ana's access: %v", err)
	}
}

func TestADeliveryLeavesNoTokenThatARestoreHasLost(t *testing.T) {
	l, ctx := startStores(t).withOpenFolder("plan"), t.Context()
	must.Get(l.DB.Exec(ctx, "UPDATE delivered SET token = overlay(token PLACING 'ANOTHERNAME' FROM 13)"))
	must.Do(l.Create(ctx, "memo", "open", "Notes"))
	if _, err := l.List(ctx, library.Query{User: "ana", Size: 10, Token: must.Get(l.Deliver(ctx))}); err != nil {
		t.Error(err)
	}
}

func TestARepeatedChangeDoesNotSetTheTokenBack(t *testing.T) {
	l, ctx := startStores(t).withOpenFolder("plan"), t.Context()
	const repeated = "INSERT INTO outbox (idempotency_key, document, new_folder) VALUES ('k', 'memo', 'open')"
	must.Get(l.DB.Exec(ctx, repeated))
	must.Do(l.Move(ctx, "plan", "private"))
	moved := must.Get(l.Deliver(ctx))
	must.Get(l.DB.Exec(ctx, repeated)) // As when its first delivery was saved, and its transaction was not.
	if again := must.Get(l.Deliver(ctx)); client.Newer(moved, again) != again {
		t.Error("the token no longer reflects the move")
	}
}

func TestADeletionGoesOnFromWhereItStoppedAndWaitsOutAQuota(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("wide", "plan")
	for batch := range 5 {
		var shares []*v1.RelationshipUpdate
		for i := range 1000 {
			shares = append(shares, library.Add("document:wide", "viewer", fmt.Sprint("user:", batch, "-", i)))
		}
		must.Get(l.Write(ctx, shares...))
	}
	must.Do(errors.Join(l.Delete(ctx, "wide"), l.Move(ctx, "plan", "private")))
	overQuota := fault.New(codes.ResourceExhausted, fault.OverQuota, "over the quota").With(fault.RetryAfterMillis, "1").GRPCStatus().Err()
	err := errors.New("the server has stopped")
	for delivery := 0; err != nil && delivery < 5; delivery++ {
		calls := 0
		_, err = s.before(func(any) error {
			switch calls++; {
			case calls > 8:
				return errors.New("the server has stopped")
			case calls%2 == 0:
				return overQuota
			}
			return nil
		}).Deliver(ctx)
	}
	if got := parents(ctx, l, wire.Latest()); err != nil || !slices.Equal(got, []string{"plan in private"}) {
		t.Errorf("Pemba has %d relationships: %v", len(got), err)
	}
}

func TestTheCheckOfTwoTokensWaitsOutAQuotaToo(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keys, []byte("slow read-write,rate=2 slow\n"), 0o600))
	cluster := testcluster.Start(t, testcluster.Options{Loopback: true, Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys)) }})
	s, ctx := stores{startPostgres(t), cluster.Nodes[0]}, t.Context()
	l := s.withOpenFolder("plan")
	must.Get(l.DB.Exec(ctx, "UPDATE delivered SET token = overlay(token PLACING 'ANOTHERNAME' FROM 13)"))
	must.Do(l.Move(ctx, "plan", "private"))
	l.Pemba = must.Get(client.New(client.Config{Endpoints: []string{s.node.API}, Key: "slow"}))
	defer l.Pemba.Close()
	if _, err := l.Deliver(ctx); err != nil {
		t.Error(err)
	}
}

// The deletions hang until the test ends. There are more than the server has connections, and some have yet to be tried.
func TestManyRowsThatFailSlowlyDelayNoLaterRevocation(t *testing.T) {
	t.Parallel()
	s, ctx, gone := startStores(t), t.Context(), strings.Split("abcdefghijklmnopqrst", "")
	l := s.withOpenFolder(append(gone, "plan")...)
	for _, id := range gone {
		must.Do(l.Delete(ctx, id))
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	patient, end := context.WithTimeout(ctx, 2*time.Minute)
	defer end()
	hung := make(chan struct{}, 2*len(gone))
	slow := s.before(func(request any) error {
		if _, deletes := request.(*v1.DeleteRelationshipsRequest); deletes && patient.Err() == nil {
			hung <- struct{}{}
			<-patient.Done()
		}
		return patient.Err()
	})
	deliverUntilHung := func() {
		deliveries.Go(func() { _, _ = slow.Deliver(patient) })
		select {
		case <-hung:
		case <-patient.Done():
			t.Fatal("a delivery waited for the rows of others")
		}
	}
	for range s.pool.Config().MaxConns + 1 {
		deliverUntilHung()
	}
	must.Do(l.Move(patient, "plan", "private"))
	if deliverUntilHung(); mayView(ctx, l, "ana", "plan") {
		t.Error("the move waits behind a deletion")
	}
}

func TestADeliverysTokenReflectsAChangeThatAnotherHasTaken(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder()
	var servers sync.WaitGroup
	for server := range 8 {
		servers.Go(func() {
			id := fmt.Sprint(server)
			must.Do(l.Create(ctx, id, "private", "Notes"))
			for i := range 20 {
				folder := []string{"open", "private"}[i%2]
				must.Do(l.Move(ctx, id, folder))
				token := must.Get(l.Deliver(ctx))
				if got := parents(ctx, l, wire.Exactly(&v1.ZedToken{Token: string(token)})); !slices.Contains(got, id+" in "+folder) {
					t.Errorf("after %s moved to %s, the token shows %q", id, folder, got)
				}
			}
		})
	}
	servers.Wait()
}

func TestALongDeletionThatItsCallerGivesUpGoesOnAtOnce(t *testing.T) {
	t.Parallel()
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("wide")
	must.Do(l.Delete(ctx, "wide"))
	limited, expire := context.WithCancel(ctx)
	defer expire()
	rounds := 0
	_, first := s.before(func(any) error {
		if rounds++; rounds < 3 {
			time.Sleep(3 * time.Second)
		} else {
			expire()
		}
		return limited.Err()
	}).Deliver(limited)
	if _, err := l.Deliver(ctx); first == nil || err != nil {
		t.Errorf("the first delivery gave %v, and the second %v", first, err)
	}
}

// waitTracer calls a function when a delivery looks whether others still have its rows.
type waitTracer func()

func (looks waitTracer) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	if strings.Contains(query.SQL, "EXISTS") {
		looks()
	}
	return ctx
}

func (waitTracer) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

func TestADeliveryTakesOverTheRowOfOneThatIsCancelled(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("plan")
	must.Do(l.Move(ctx, "plan", "private"))
	limited, expire := context.WithCancel(ctx)
	config, claimed := s.pool.Config(), make(chan struct{})
	config.ConnConfig.Tracer = waitTracer(expire)
	l.DB = must.Get(pgxpool.NewWithConfig(ctx, config))
	defer l.DB.Close()
	claim := sync.OnceFunc(func() { close(claimed) })
	first := s.before(func(any) error {
		claim()
		<-limited.Done()
		return limited.Err()
	})
	var running sync.WaitGroup
	defer running.Wait()
	defer expire()
	running.Go(func() { _, _ = first.Deliver(limited) })
	<-claimed
	if _, err := l.Deliver(ctx); err != nil || mayView(ctx, l, "ana", "plan") {
		t.Errorf("the move has not revoked Ana's access: %v", err)
	}
}

func TestADeliveryThatIsCancelledAsItClaimsARowLeavesThatFree(t *testing.T) {
	s, ctx := startStores(t), t.Context()
	l := s.withOpenFolder("plan")
	must.Do(l.Move(ctx, "plan", "private"))
	// A claim waits for a lock, and like one that is being committed, it cannot be cancelled meanwhile.
	must.Get(l.DB.Exec(ctx, `CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; EXCEPTION WHEN query_canceled THEN RETURN NULL; END $$;
		CREATE TRIGGER hold AFTER UPDATE ON outbox FOR EACH ROW EXECUTE FUNCTION hold()`))
	holder := must.Get(l.DB.Begin(ctx))
	must.Get(holder.Exec(ctx, "SELECT pg_advisory_xact_lock(1)"))
	limited, expire := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { _, _ = l.Deliver(limited) })
	for must.Get(l.DB.Exec(ctx, "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")).RowsAffected() == 0 {
		time.Sleep(time.Millisecond)
	}
	expire()
	time.Sleep(100 * time.Millisecond)
	must.Do(holder.Rollback(ctx))
	running.Wait()
	var claimed bool
	must.Do(l.DB.QueryRow(ctx, "SELECT claimed_until > clock_timestamp() OR due IS NOT NULL FROM outbox FOR UPDATE").Scan(&claimed))
	if claimed {
		t.Error("the row is still claimed, or has gone behind those that have failed")
	}
}

func TestARowThatHasFailedOnceDoesNotWaitBehindThoseThatAlwaysFail(t *testing.T) {
	findPrograms(t)
	knownbug.Expect(t, "outbox-cancelled-row-queues-behind-failing", "the move waits", func(t *testing.T) {
		s, ctx := startStores(t), t.Context()
		l := s.withOpenFolder("gone", "plan")
		must.Do(errors.Join(l.Delete(ctx, "gone"), l.Move(ctx, "plan", "private")))
		must.Get(l.DB.Exec(ctx, "UPDATE outbox SET due = now() - interval '1h' + position * interval '1s'"))
		_, _ = s.before(func(request any) error {
			if _, deletes := request.(*v1.DeleteRelationshipsRequest); deletes {
				return errors.New("its node is down")
			}
			return nil
		}).Deliver(ctx)
		if mayView(ctx, l, "ana", "plan") {
			t.Error("the move waits for another delivery")
		}
	})
}
