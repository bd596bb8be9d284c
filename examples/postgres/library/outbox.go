package library

import (
	"context"
	"errors"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/jackc/pgx/v5"

	"quillhouse.example/pemba/client"
)

// change is a row of the outbox.
type change struct{ key, document, oldFolder, newFolder string }

// Deliver sends Pemba the changes in the outbox, and returns a token that reflects all that were committed before the call.
// Call it after a change, and every few seconds for those that a crash has left.
//
// A row leaves the outbox only after Pemba has saved it, so a crash can repeat a change but cannot lose one.
func (l Library) Deliver(ctx context.Context) (token client.Token, _ error) {
	for {
		err := pgx.BeginFunc(ctx, l.DB, func(tx pgx.Tx) error {
			if err := tx.QueryRow(ctx, "SELECT token FROM delivered FOR UPDATE").Scan(&token); err != nil {
				return err
			}
			return l.deliverOldest(ctx, tx, token)
		})
		if errors.Is(err, pgx.ErrNoRows) {
			return token, nil
		} else if err != nil {
			return "", err
		}
	}
}

func (l Library) deliverOldest(ctx context.Context, tx pgx.Tx, last client.Token) error {
	var c change
	err := tx.QueryRow(ctx, `DELETE FROM outbox WHERE position = (SELECT min(position) FROM outbox)
		RETURNING idempotency_key, document, coalesce(old_folder::text, ''), coalesce(new_folder::text, '')`,
	).Scan(&c.key, &c.document, &c.oldFolder, &c.newFolder)
	if err != nil {
		return err
	}
	// A server that was given up for dead may yet send this change, after later ones. Under its key, that applies nothing.
	token, err := l.send(client.WithIdempotencyKey(ctx, c.key), c)
	if err != nil {
		return err
	}
	_, err = tx.Exec(ctx, "UPDATE delivered SET token = $1", client.Newer(last, token))
	return err
}

func (l Library) send(ctx context.Context, c change) (client.Token, error) {
	if c.newFolder == "" {
		deleted, err := v1.NewPermissionsServiceClient(l.Pemba).DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{
			RelationshipFilter: &v1.RelationshipFilter{ResourceType: "document", OptionalResourceId: c.document},
		})
		return client.Token(deleted.GetDeletedAt().GetToken()), err
	}
	updates := []*v1.RelationshipUpdate{Add("document:"+c.document, "parent", "folder:"+c.newFolder)}
	if c.oldFolder != "" {
		updates = append(updates, Remove("document:"+c.document, "parent", "folder:"+c.oldFolder))
	}
	return l.Write(ctx, updates...)
}
