package main

import (
	"context"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/examples/postgres/library"
)

// load fills both stores at once, so it leaves out the outbox.
func (c *company) load(ctx context.Context, l library.Library) error {
	if err := l.SetUp(ctx); err != nil {
		return err
	}
	stores, ctx := errgroup.WithContext(ctx)
	stores.Go(func() error { return c.loadDocuments(ctx, l) })
	stores.Go(func() error { return c.loadRelationships(ctx, l) })
	return stores.Wait()
}

func (c *company) loadDocuments(ctx context.Context, l library.Library) error {
	if _, err := l.DB.Exec(ctx, "ALTER TABLE documents DISABLE TRIGGER USER"); err != nil {
		return err
	}
	rows := pgx.CopyFromSlice(len(c.documents), func(i int) ([]any, error) {
		return []any{idOf(i), idOf(c.documents[i].folder), titleOf(i), time.Unix(c.documents[i].edited, 0)}, nil
	})
	_, err := l.DB.CopyFrom(ctx, pgx.Identifier{"documents"}, []string{"id", "folder", "title", "edited"}, rows)
	for _, statement := range []string{
		"ALTER TABLE documents ENABLE TRIGGER USER", "INSERT INTO folders SELECT folder, max(edited) FROM documents GROUP BY folder", "VACUUM ANALYZE", "CHECKPOINT",
	} {
		if err == nil {
			_, err = l.DB.Exec(ctx, statement)
		}
	}
	return err
}

func (c *company) loadRelationships(ctx context.Context, l library.Library) error {
	const rowsPerImport = 500_000
	var rows []*v1.Relationship
	for r := range c.relationships {
		if len(rows) == rowsPerImport {
			if err := importRows(ctx, l, rows); err != nil {
				return err
			}
			rows = nil
		}
		rows = append(rows, r)
	}
	return importRows(ctx, l, rows)
}

func importRows(ctx context.Context, l library.Library, rows []*v1.Relationship) error {
	stream, err := v1.NewPermissionsServiceClient(l.Pemba).ImportBulkRelationships(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(rows, 1000) {
		if stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: batch}) != nil {
			break // The reply has the cause.
		}
	}
	_, err = stream.CloseAndRecv()
	return err
}
