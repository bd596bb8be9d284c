package archive

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestARestoreKeepsARevocationFromAfterItsBackup(t *testing.T) {
	knownbug.Expect(t, "restore-loses-later-writes", "the revoked user is allowed", func(t *testing.T) {
		const grant = "doc:plan#viewer@user:eve"
		old := start(t, testSchema)
		old.client.MustWrite(testcluster.Touch(grant))
		dir := old.backup()
		old.client.MustWrite(testcluster.Delete(grant))
		if start(t, "").mustRestore(dir).client.MustAllow(wire.Latest(), grant) {
			t.Error("the revoked user is allowed")
		}
	})
}
