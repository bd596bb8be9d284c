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
	// A change that has taken slowFailure to fail is left alone for restTime, or every delivery would hold the lock as long.
	slowFailure, restTime = 5 * time.Second, 30 * time.Second
)

var errResting = errors.New("its change has just failed, and will be tried again later")

// change is a row of the outbox.
type change struct {
	position                            int64
	key, document, oldFolder, newFolder string
	failedBefore, resting               bool
}

// Deliver sends Pemba the changes in the outbox, and returns a token that reflects all that were committed before the call.
// Call it after a change, and every few seconds for those that a crash has left.
//
// A row leaves the outbox only after Pemba has saved it, so a crash can repeat a change but cannot lose one.
// One that fails stays, with the later ones of its document. Other documents' new rows are delivered before that is reported.
func (l Library) Deliver(ctx context.Context) (token client.Token, failures error) {
	for held := []string{}; ; {
		var c change
		err := pgx.BeginFunc(ctx, l.DB, func(tx pgx.Tx) (err error) {
			if token, err = lock(ctx, tx); err != nil {
				return err
			}
			if c, err = next(ctx, tx, held); err != nil {
				return err
			}
			return l.try(ctx, tx, c, func(saved client.Token) error {
				if token, err = l.covering(ctx, token, saved); err == nil {
					_, err = tx.Exec(ctx, "UPDATE delivered SET token = $1", token)
				}
				return err
			})
		})
		switch {
		case err == nil || waitedTooLong(err):
			continue
		case errors.Is(err, pgx.ErrNoRows):
			return token, failures
		case c.document == "":
			return "", errors.Join(failures, err)
		}
		held, failures = append(held, c.document), errors.Join(failures, fmt.Errorf("document %s: %w", c.document, err))
		// All the rest have failed before too, and each might take as long again. The next delivery begins with another.
		if code := status.Code(err); c.resting || (c.failedBefore && (code == codes.Unavailable || code == codes.DeadlineExceeded)) {
			return token, failures
		}
	}
}

// try sends a change and deletes its row. If that fails, it commits when the row is next due.
func (l Library) try(ctx context.Context, tx pgx.Tx, c change, saved func(client.Token) error) error {
	if c.resting {
		return errResting
	}
	began := time.Now()
	failure := l.send(ctx, c, saved)
	if failure == nil {
		_, err := tx.Exec(ctx, "DELETE FROM outbox WHERE position = $1", c.position)
		return err
	}
	var rest time.Duration
	if time.Since(began) > slowFailure {
		rest = restTime
	}
	ctx = context.WithoutCancel(ctx)
	_, err := tx.Exec(ctx, "UPDATE outbox SET due = clock_timestamp() + $2::interval WHERE position = $1", c.position, rest)
	return errors.Join(failure, err, tx.Commit(ctx))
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
	anyone := client.Object{Type: "user", ID: "anyone"} // The two have no order, so any check will do to have a node judge them.
	check := client.Check{Resource: client.Object{Type: "folder", ID: "any"}, Permission: "view", Subject: anyone, Token: both}
	judged, err := withinQuota(ctx, func(ctx context.Context) (client.Result, error) { return l.Pemba.Check(ctx, check) })
	if status.Code(err) == codes.InvalidArgument {
		return saved, nil
	}
	return judged.Token, err
}

// next returns the first row of some document: the oldest that has never failed, or else the one that is due first.
func next(ctx context.Context, tx pgx.Tx, exceptOf []string) (c change, err error) {
	err = tx.QueryRow(ctx, `SELECT position, idempotency_key, document, coalesce(old_folder::text, ''), coalesce(new_folder::text, ''),
			due IS NOT NULL, coalesce(due > clock_timestamp(), false)
		FROM outbox o WHERE document <> ALL($1::text[]) AND position = (SELECT min(position) FROM outbox WHERE document = o.document)
		ORDER BY due NULLS FIRST, position LIMIT 1`, exceptOf,
	).Scan(&c.position, &c.key, &c.document, &c.oldFolder, &c.newFolder, &c.failedBefore, &c.resting)
	return c, err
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
