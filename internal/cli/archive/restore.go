package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// Restore loads a moment of a backup into a cluster that has no schema, or an unfinished restore. The cluster refuses
// every other call from now until one commit makes the schema and all the rows appear.
func (im *Importer) Restore(ctx context.Context, m *Moment) (_ Totals, err error) {
	var files []File
	for _, dir := range append([]string{m.base.dir}, m.moreDirs...) {
		file, err := m.base.in.open(join(dir, relationshipsFile))
		if err != nil {
			return Totals{}, err
		}
		defer file.Close()
		file.release()
		files = append(files, File{Name: join(dir, relationshipsFile), Reader: resting{file}})
	}
	overwriting := *im
	overwriting.Overwrite = true // As the cluster will, having nothing else.
	overwriting.Backslashes = Literal
	r := &run{Importer: &overwriting, files: files, backup: m.lineage, backupParts: m.base.Part.Of}
	if r.schema, err = schema.Load(m.schema); err != nil {
		return Totals{}, fmt.Errorf("the backup's schema: %w", err)
	}
	if len(m.files.changes) > 0 {
		if r.replay, err = newReplay(m, r.schema, r.rows(r.files)); err != nil {
			return Totals{}, err
		}
		if _, err := seek(files[0].Reader, io.SeekStart); err != nil {
			return Totals{}, err
		}
	}
	begun, err := m.begin(ctx, im.Nodes)
	switch totals := (Totals{Rows: m.Rows, Repeated: true}); {
	case err != nil:
		return Totals{}, explain(err, nil)
	case begun.Finished && !im.Resume:
		return Totals{}, errors.New("this backup has been restored into the cluster already; to have it afresh, restore into a new cluster")
	case begun.Finished:
		return totals, im.report(totals)
	}
	if r.inheritedLoads, err = m.sendHeritage(ctx, im.Nodes); err != nil {
		return Totals{}, &UnfinishedError{Cause: explain(err, nil), Restore: true}
	}
	return r.finish(ctx, begun.Cluster)
}

// begin passes over the nodes that would not heed what the moment brings, and has those change nothing.
func (m *Moment) begin(ctx context.Context, nodes []grpc.ClientConnInterface) (begun loading.Begun, _ error) {
	request := loading.BeginRestore{Backup: m.lineage, Schema: []byte(m.schema), Clients: []byte(m.keyOwners()), BringsLoads: m.hasLoads}
	if len(request.Clients) > 0 || request.BringsLoads {
		request.Backup, request.HeirOf = "", m.lineage
	}
	err := retry(ctx, nodes, 0, func(node grpc.ClientConnInterface) (err error) {
		if begun, err = (loading.Client{Conn: node}).BeginRestore(ctx, request); status.Convert(err).Message() == loading.NoBackup {
			return status.Error(codes.Unavailable, "the node runs an older release than this program, so a retry could be applied again after the restore; "+
				"finish upgrading every voter and node first")
		}
		return err
	})
	return begun, err
}
