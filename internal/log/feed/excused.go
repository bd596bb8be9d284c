package feed

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// excusedFile holds the voters that the node's config has listed without a break since they were members.
// A write of it that fails or is torn leaves no note, and a node with no note excuses all, so a full disk causes no wait.
const excusedFile = "listed-voters"

// Disk describes a node's disk as it was opened.
type Disk struct {
	FS         vfs.FS
	Dir        string
	HasRecords bool
	LastEpoch  token.EpochID
}

type openedDisk struct {
	Disk
	// excused is what excusedFile held, or nil if there was no note.
	excused []voter.Member
}

// SetDisk must be called once the node has opened its disk.
func (c *Client) SetDisk(d Disk) {
	opened := &openedDisk{Disk: d}
	if text, _ := disk.ReadChecked(d.FS, d.path()); json.Unmarshal(text, &opened.excused) != nil {
		opened.excused = nil
	}
	c.configured.disk.Store(opened)
	c.running.Go(func() { c.keepExcused(d, opened.excused) })
}

// excuses reports whether a listed voter may be one that has left the log. It may not if it was put back in the config, or
// if the config has lost a voter since the disk was last written, which shows that the config is the newer of the two.
func (d *openedDisk) excuses(v voter.Member, listed []voter.Member) bool {
	if d == nil || !d.HasRecords {
		return false
	}
	return d.excused == nil || (includes(d.excused, v) && includes(listed, d.excused...))
}

// includes compares names and addresses.
func includes(list []voter.Member, voters ...voter.Member) bool {
	return !slices.ContainsFunc(voters, func(v voter.Member) bool {
		return !slices.ContainsFunc(list, func(m voter.Member) bool { return m.Name == v.Name && m.Addr == v.Addr })
	})
}

// keepExcused keeps excusedFile up to date. It changes nothing while the node is not fresh, or else a node that waits, or
// is cut off, would come to excuse what it should refuse.
func (c *Client) keepExcused(d Disk, excused []voter.Member) {
	written, warning := excused, rate.Sometimes{Interval: warningInterval}
	for pause.For(c.ctx, listInterval) {
		if !c.HasWrites(c.progress()) {
			continue
		}
		listed, members := slices.Clone(c.configured.current()), c.Voters()
		if listed[0].Name == "" {
			listed = unnamed(members) // A node from a seed keeps the members as its config.
		}
		excused = slices.DeleteFunc(listed, func(v voter.Member) bool {
			return excused != nil && !includes(excused, v) && !slices.Contains(members, v.Addr)
		})
		if written != nil && len(written) == len(excused) && includes(written, excused...) {
			continue
		}
		written = excused
		if err := d.write(excused); err != nil {
			written = nil
			warning.Do(func() { c.logger.Warn("this node could not note which voters its config lists", "error", err) })
		}
	}
}

func (d Disk) path() string { return d.FS.PathJoin(d.Dir, excusedFile) }

func (d Disk) write(excused []voter.Member) error {
	text, err := json.Marshal(excused)
	if err != nil {
		return err
	}
	file, err := disk.CreateChecked(d.FS, d.path(), text)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), disk.SyncDir(d.FS, d.Dir))
}
