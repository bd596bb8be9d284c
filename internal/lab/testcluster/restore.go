package testcluster

import (
	"context"
	"errors"
	"io"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// RestoreFrom gives a cluster with no schema the newest snapshot of another, as a backup and a restore would.
func (c *Cluster) RestoreFrom(other *Cluster) {
	ctx, source, loader := c.t.Context(), other.Nodes[0].Client(), loading.Client{Conn: c.Nodes[0].Client().Conn}
	snapshot := must.Get(loading.Client{Conn: source.Conn}.Backup(ctx, loading.Backup{}))
	lineage := must.Get(snapshot.Lineage.Then(snapshot.Token))
	must.Get(loader.BeginRestore(ctx, loading.BeginRestore{Backup: lineage, Schema: []byte(snapshot.Schema)}))
	part := must.Get(loader.Stage(ctx, func(send func([]*v1.Relationship) error) error {
		export, err := source.ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{Consistency: wire.Exactly(&v1.ZedToken{Token: snapshot.Token})})
		for err == nil {
			var page *v1.ExportBulkRelationshipsResponse
			if page, err = export.Recv(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				err = send(page.GetRelationships())
			}
		}
		return err
	}))
	must.Get(loader.FinishRestore(ctx, loading.FinishRestore{Backup: lineage, Parts: []loading.ID{part}}))
	c.AwaitServing()
}

// Promote does what `pemba promote` does, and returns the cluster's new ID.
func (c *Cluster) Promote(replaces ...succession.ID) succession.ID {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	return must.Get(c.Nodes[0].Node.Promote(ctx, replaces)).ID
}
