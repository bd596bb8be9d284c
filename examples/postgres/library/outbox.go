package library

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
)

const (
	// sendTime is well within the day for which Pemba knows an idempotency key.
	sendTime = time.Hour
	// roundRows keeps a round of a deletion far shorter than a stall.
	roundRows = 1000
	// A change whose last write has taken slowFailure to fail is left alone for restTime, or every delivery would take as long.
	slowFailure, restTime = 5 * time.Second, 30 * time.Second
	// claimTime is how long a row is left to a server that may have crashed or stalled. It is longer than any call.
	claimTime = 15 * time.Second
	// A delivery waits for the rows of others with a pause that doubles between these.
	minPause, maxPause = 2 * time.Millisecond, 100 * time.Millisecond
)

var errLeft = errors.New("some changes have failed, and will be tried again later")

// change is a row of the outbox.
type change struct {
	position                            int64
	key, document, oldFolder, newFolder string
	failedBefore                        bool
}

// delivery is one call of Deliver. It owes the rows up to last, but for any that has failed and was not due before dueBy.
type delivery struct {
	Library
	last  int64
	dueBy time.Time
}

// owed takes a delivery's last and dueBy, and pairs each of its rows with the first row of the same document,
// which must go before it. Once a first row has failed, it is paired only with itself.
const owed = `FROM outbox o JOIN outbox first ON first.position = (SELECT min(position) FROM outbox WHERE document = o.document)
	WHERE o.position <= $1 AND (o.due IS NULL OR o.due < $2) AND (first.due IS NULL OR first.position = o.position)`

// Deliver sends Pemba the changes in the outbox, and returns a token that reflects all that were committed before the call.
// Call it after a change, and every few seconds for those that a crash has left, even if the last call has yet to return.
//
// A row leaves the outbox only after Pemba has saved it, so a crash can repeat a change but cannot lose one.
// One that fails stays, with the later ones of its document. Other documents' new rows are delivered before that is reported.
// No lock or connection is held while a change is sent, so a slow one holds up no other call's.
func (l Library) Deliver(ctx context.Context) (token client.Token, failures error) {
	d := delivery{Library: l}
	if err := l.DB.QueryRow(ctx, "SELECT coalesce(max(position), 0), clock_timestamp() FROM outbox").Scan(&d.last, &d.dueBy); err != nil {
		return "", err
	}
	for pause := minPause; ; pause = min(2*pause, maxPause) {
		c, err := d.claim(ctx)
		for ; err == nil; c, err = d.claim(ctx) {
			failure := d.try(ctx, c)
			if failure != nil {
				failures = errors.Join(failures, fmt.Errorf("document %s: %w", c.document, failure))
			}
			if code := status.Code(failure); c.failedBefore && (code == codes.Unavailable || code == codes.DeadlineExceeded) {
				d.dueBy = time.Time{} // Each other row that has failed might take as long again. The next delivery begins with another.
			}
		}
		var waiting, left bool
		if errors.Is(err, pgx.ErrNoRows) {
			err = l.DB.QueryRow(ctx, "SELECT token, EXISTS (SELECT "+owed+"), EXISTS (SELECT FROM outbox WHERE position <= $1) FROM delivered",
				d.last, d.dueBy).Scan(&token, &waiting, &left)
		}
		switch {
		case err != nil:
			return "", errors.Join(failures, err)
		case waiting:
			time.Sleep(pause)
		case left:
			return token, errors.Join(failures, errLeft)
		default:
			return token, nil
		}
	}
}

// claim takes a row that no other delivery has: the first of the document that changed last, or else the failed one that is due first.
// A claim only saves work. It is the row's key that makes a second send harmless.
func (d delivery) claim(ctx context.Context) (c change, err error) {
	conn, err := d.DB.Acquire(ctx)
	if err != nil {
		return c, err
	}
	defer conn.Release()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTime) // A claim that nobody hears of would hold up every delivery.
	defer cancel()
	err = conn.QueryRow(ctx, `UPDATE outbox SET claimed_until = clock_timestamp() + $3::interval WHERE position = (
			SELECT first.position `+owed+` AND first.claimed_until < clock_timestamp()
			ORDER BY o.due NULLS FIRST, o.position DESC LIMIT 1 FOR NO KEY UPDATE OF first SKIP LOCKED)
		RETURNING position, idempotency_key, document, coalesce(old_folder::text, ''), coalesce(new_folder::text, ''), due IS NOT NULL`,
		d.last, d.dueBy, claimTime).Scan(&c.position, &c.key, &c.document, &c.oldFolder, &c.newFolder, &c.failedBefore)
	return c, err
}

// try sends a change, stores its token and only then deletes its row. If that fails, it notes when the row is next due.
func (d delivery) try(ctx context.Context, c change) error {
	advanced := time.Now()
	failure := d.send(ctx, c, func(saved client.Token) error {
		err := d.store(ctx, c, saved)
		if err == nil {
			advanced = time.Now()
		}
		return err
	})
	if failure == nil {
		if _, failure = d.DB.Exec(ctx, "DELETE FROM outbox WHERE position = $1", c.position); failure == nil {
			return nil
		}
	}
	var rest time.Duration
	if time.Since(advanced) > slowFailure {
		rest = restTime
	} else if ctx.Err() != nil { // That is no fault of the row's, so the deliveries that wait for it still owe it.
		_, err := d.DB.Exec(context.WithoutCancel(ctx), "UPDATE outbox SET claimed_until = DEFAULT WHERE position = $1", c.position)
		return errors.Join(failure, err)
	}
	_, err := d.DB.Exec(context.WithoutCancel(ctx),
		"UPDATE outbox SET due = greatest(clock_timestamp() + $2::interval, $3), claimed_until = DEFAULT WHERE position = $1", c.position, rest, d.dueBy)
	return errors.Join(failure, err)
}

// store adds a write's token to the stored one, and renews the claim.
func (l Library) store(ctx context.Context, c change, saved client.Token) error {
	for {
		err := pgx.BeginFunc(ctx, l.DB, func(tx pgx.Tx) error {
			token, err := lock(ctx, tx)
			if err == nil {
				token, err = l.covering(ctx, token, saved)
			}
			if err == nil {
				_, err = tx.Exec(ctx, `WITH stored AS (UPDATE delivered SET token = $1)
					UPDATE outbox SET claimed_until = clock_timestamp() + $3::interval WHERE position = $2`, token, c.position, claimTime)
			}
			return err
		})
		if !waitedTooLong(err) {
			return err
		}
	}
}

// lock waits for this server's turn, and returns the last change's token. A server that then stalls loses its turn.
// The wait is far shorter than that takes, or each delivery that the same server had waiting would get a turn to stall in.
func lock(ctx context.Context, tx pgx.Tx) (last client.Token, err error) {
	if _, err = tx.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = '15s'; SET LOCAL lock_timeout = '3s'"); err == nil {
		err = tx.QueryRow(ctx, "SELECT token FROM delivered FOR UPDATE").Scan(&last)
	}
	return last, err
}

func waitedTooLong(err error) bool {
	const lockNotAvailable = "55P03"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == lockNotAvailable
}

// covering returns one token for both. That of a repeated change may be the older, and a restore may have lost the last.
func (l Library) covering(ctx context.Context, last, saved client.Token) (client.Token, error) {
	both := client.Newer(last, saved)
	if both == last || both == saved {
		return both, nil
	}
	reduced, err := withinQuota(ctx, func(ctx context.Context) (client.Token, error) { return l.Pemba.Reduce(ctx, both) })
	if status.Code(err) == codes.InvalidArgument {
		return saved, nil
	}
	return reduced, err
}

// send calls saved after each write that the change takes.
//
// A server that was given up for dead may yet send this change, after later ones. Under its key, that applies nothing.
func (l Library) send(ctx context.Context, c change, saved func(client.Token) error) error {
	ctx, cancel := context.WithTimeout(ctx, sendTime)
	defer cancel()
	if c.newFolder == "" {
		return l.sendDeletion(ctx, c, saved)
	}
	updates := []*v1.RelationshipUpdate{Add("document:"+c.document, "parent", "folder:"+c.newFolder)}
	if c.oldFolder != "" {
		updates = append(updates, Remove("document:"+c.document, "parent", "folder:"+c.oldFolder))
	}
	token, err := withinQuota(ctx, func(ctx context.Context) (client.Token, error) {
		return l.Write(client.WithIdempotencyKey(ctx, c.key), updates...)
	})
	if err != nil {
		return err
	}
	return saved(token)
}

// sendDeletion works in rounds, since a document may have more shares than one call can delete.
// The grants go first, or a banned user would be let in between two rounds. The last filter takes all that is left.
//
// The id is not used again, so a late round does no harm and needs no stored key. Under one, each try would replay all the rounds so far.
func (l Library) sendDeletion(ctx context.Context, c change, saved func(client.Token) error) error {
	for _, relation := range []string{"parent", "viewer", ""} {
		request := &v1.DeleteRelationshipsRequest{
			RelationshipFilter:            &v1.RelationshipFilter{ResourceType: "document", OptionalResourceId: c.document, OptionalRelation: relation},
			OptionalAllowPartialDeletions: true, OptionalLimit: roundRows,
		}
		for complete := false; !complete; {
			deleted, err := withinQuota(ctx, func(ctx context.Context) (*v1.DeleteRelationshipsResponse, error) {
				return v1.NewPermissionsServiceClient(l.Pemba).DeleteRelationships(ctx, request)
			})
			if err == nil {
				err = saved(client.Token(deleted.GetDeletedAt().GetToken()))
			}
			if err != nil {
				return err
			}
			complete = deleted.GetDeletionProgress() == v1.DeleteRelationshipsResponse_DELETION_PROGRESS_COMPLETE
		}
	}
	return nil
}

// withinQuota repeats a call while its key is over a quota. It gives up before a stalled server would lose its turn.
func withinQuota[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for {
		reply, err := call(ctx)
		wait := retryAfter(err)
		if wait == 0 {
			return reply, err
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return reply, err
		}
	}
}

// retryAfter is zero for any error but a quota's.
func retryAfter(err error) time.Duration {
	for _, detail := range status.Convert(err).Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok {
			millis, _ := strconv.Atoi(info.GetMetadata()["retry_after_ms"])
			return time.Duration(millis) * time.Millisecond
		}
	}
	return 0
}
