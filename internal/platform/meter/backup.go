package meter

import "time"

// BackupFile is where a node notes how far a continuous backup has reached, in its directory.
const BackupFile = "backup-reached"

// NoteBackup records that a continuous backup is so far behind the log now.
func (m *Meter) NoteBackup(behind time.Duration) {
	m.backedUpTo.Store(new(time.Now().Add(-max(behind, 0))))
}

// BackupAge returns how old the continuous backup that last called this node would be if it had made no progress since.
func (m *Meter) BackupAge() (_ time.Duration, known bool) {
	if reached := m.backedUpTo.Load(); reached != nil {
		return time.Since(*reached), true
	}
	return 0, false
}
