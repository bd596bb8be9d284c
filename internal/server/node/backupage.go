package node

import (
	"io"
	"time"

	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/saved"
)

const (
	// backupLook is how often a node looks at how far a continuous backup has reached, and backupStep how much progress it saves.
	// Together they are well under the age at which status complains.
	backupLook = 5 * time.Second
	backupStep = 30 * time.Second
	// backupMemory is the age past which a start forgets a backup. Status has complained all that while, so it has been ended for good.
	backupMemory = 24 * time.Hour
)

// rememberBackup keeps the age of a continuous backup across restarts, so that those do not hide one that has died.
func (n *Node) rememberBackup(h Host) {
	file := saved.File{FS: h.FS, Dir: h.Dir, Name: meter.BackupFile}
	var noted time.Time
	err := file.Read(func(r io.Reader) error {
		text, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		return noted.UnmarshalText(text)
	})
	if err == nil && time.Since(noted) < backupMemory {
		n.Meter.NoteBackup(time.Since(noted))
	}
	n.parts.Go(func() {
		for pause.For(n.ctx, backupLook) {
			age, known := n.Meter.BackupAge()
			if reached := time.Now().Add(-age); known && reached.Sub(noted).Abs() >= backupStep {
				noted = reached
				err := file.Write(int64(len(time.RFC3339)), func(w io.Writer) error {
					_, err := io.WriteString(w, reached.UTC().Format(time.RFC3339))
					return err
				})
				if err != nil {
					h.Logger.Warn("after a restart, this node may not know of the continuous backup", "cause", err)
				}
			}
		}
	})
}
