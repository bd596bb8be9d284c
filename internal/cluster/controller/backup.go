package controller

import (
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
)

// backupReport is what one node knows of a continuous backup. An Age of zero says that it knows of none.
type backupReport struct {
	Node string
	Age  time.Duration
}

// backupTracker remembers which node a continuous backup called last. Only that node reports on the
// backup, so another must take over when it leaves, or a backup that has stopped would go unseen.
type backupTracker struct {
	mu   sync.Mutex // guards the rest
	node string
	// reached is zero if that node has since forgotten the backup.
	reached time.Time
}

func (b *backupTracker) hear(r backupReport) {
	var reached time.Time
	if r.Age > 0 {
		reached = time.Now().Add(-r.Age)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.Node == b.node || reached.After(b.reached) {
		b.node, b.reached = r.Node, reached
	}
}

func (b *backupTracker) hearOf(nodes []NodeStatus) {
	for _, n := range nodes {
		if n.Alive {
			b.hear(backupReport{n.Member.Name, n.Load.BackupAge()})
		}
	}
}

func (b *backupTracker) latest() backupReport {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.reached.IsZero() {
		return backupReport{Node: b.node}
	}
	return backupReport{b.node, time.Since(b.reached)}
}

// inheritBackup reports on the continuous backup from now on, if the node that did so has left.
func (s *Controller) inheritBackup(p *placement.Placement) {
	if r := s.backup.latest(); r.Age > 0 && p.Member(r.Node) == nil {
		s.config.NoteBackup(r.Age)
		s.backup.hear(backupReport{Node: r.Node})
	}
}
