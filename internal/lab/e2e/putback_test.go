package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestServeRefusesTheTokenOfAWriteThatItsCopyLacks(t *testing.T) {
	t.Parallel()
	dir, copied, port := t.TempDir(), filepath.Join(t.TempDir(), "copy"), freePorts(t)
	p, client := serveWith(t, self(t), dir, port)
	client.MustWriteSchema(smallSchema)
	kept := client.MustWrite(testcluster.Touch(viewer(1, 1)))
	p.signal(syscall.SIGKILL)
	must(t, os.CopyFS(copied, os.DirFS(dir)))

	p, client = serveWith(t, self(t), dir, port)
	lost := client.MustWrite(testcluster.Delete(viewer(1, 1)))
	p.signal(syscall.SIGKILL)

	_, client = serveWith(t, self(t), copied, port)
	for user := 2; testcluster.Revision(client.MustWrite(testcluster.Touch(viewer(2, user)))) < testcluster.Revision(lost); {
		user++
	}
	row := tuple.MustParse(viewer(1, 1))
	result, _, err := client.Check(t.Context(), wire.AtLeast(lost), reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject})
	if err == nil || !strings.Contains(err.Error(), "writes that were lost") {
		t.Errorf("the token of the lost revocation gave %+v, %v", result, err)
	}
	if !client.MustAllow(wire.AtLeast(kept), viewer(1, 1)) {
		t.Error("the token of the grant denies")
	}
}
