package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// Restore loads a verified backup into a cluster that has no schema, or an unfinished restore. The cluster refuses
// every other call from now until one commit makes the schema and all the rows appear.
func (im *Importer) Restore(ctx context.Context, dir string, m Manifest) (Totals, error) {
	backup, err := m.Lineage.Then(m.Snapshot)
	if err != nil {
		return Totals{}, fmt.Errorf("the snapshot in the backup's %s: %w", manifestFile, err)
	}
	text, err := os.ReadFile(filepath.Join(dir, schemaFile))
	if err != nil {
		return Totals{}, err
	}
	file, err := os.Open(filepath.Join(dir, relationshipsFile))
	if err != nil {
		return Totals{}, err
	}
	defer file.Close()
	overwriting := *im
	overwriting.Overwrite = true // As the cluster will, having nothing else.
	overwriting.Backslashes = Literal
	r := &run{Importer: &overwriting, files: []File{{Name: file.Name(), Reader: file}}, backup: backup}
	if r.schema, err = schema.Load(string(text)); err != nil {
		return Totals{}, fmt.Errorf("the backup's schema: %w", err)
	}
	var begun loading.Begun
	err = retry(ctx, im.Nodes, 0, func(node grpc.ClientConnInterface) (err error) {
		begun, err = loading.Client{Conn: node}.BeginRestore(ctx, loading.BeginRestore{Backup: r.backup, Schema: text})
		return err
	})
	switch totals := (Totals{Rows: m.Relationships, Repeated: true}); {
	case err != nil:
		return Totals{}, explain(err, nil)
	case begun.Finished && !im.Resume:
		return Totals{}, errors.New("this backup has been restored into the cluster already; to have it afresh, restore into a new cluster")
	case begun.Finished:
		return totals, im.report(totals)
	}
	return r.finish(ctx, begun.Cluster)
}
