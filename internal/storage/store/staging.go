package store

import (
	"encoding/binary"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// manifest is the last file written to a share's directory.
// A directory without a sound one is unfinished.
type manifest struct {
	Format uint32
	Share
	Tables uint32
}

type stagedShare struct {
	manifest
	// tag also names the share's directory.
	tag version
	// committed is the revision of the Import record, once it has been applied.
	committed atomic.Uint64
}

// isSpent reports whether a store that is durable up to the revision and time has no more use for the share.
func (s *stagedShare) isSpent(durable tuple.Revision, now tuple.Time) bool {
	committed := tuple.Revision(s.committed.Load())
	return now > s.Expires || committed != 0 && committed <= durable
}

// shares are the finished stagings on this disk.
type shares struct {
	mu      sync.Mutex // guards both fields, and when each share expires
	byID    map[ImportID]*stagedShare
	nextTag version
}

func (s *shares) newTag() version {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextTag++
	return s.nextTag - 1
}

func (s *shares) get(id ImportID) *stagedShare {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byID[id]
}

// add reports false if the share was already staged, as it is when a reply was lost.
func (s *shares) add(share *stagedShare) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID[share.ID] != nil {
		return false
	}
	s.byID[share.ID], s.nextTag = share, max(s.nextTag, share.tag+1)
	return true
}

func (s *shares) take(selected func(*stagedShare) bool) (taken []*stagedShare) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, share := range s.byID {
		if selected(share) {
			taken = append(taken, share)
			delete(s.byID, id)
		}
	}
	return taken
}

func (s *Store) removeShares(selected func(*stagedShare) bool) (err error) {
	for _, share := range s.shares.take(selected) {
		err = errors.Join(err, s.fs.RemoveAll(s.shareDir(share.tag)))
	}
	return s.failure.Check(err)
}

func (s *Store) sharesDir() string { return s.fs.PathJoin(s.dir, "shares") }

func (s *Store) shareDir(tag version) string {
	return s.fs.PathJoin(s.sharesDir(), strconv.FormatUint(uint64(tag), 10))
}

func (s *Store) shareTable(tag version, n uint32) string {
	return s.fs.PathJoin(s.shareDir(tag), strconv.FormatUint(uint64(n), 10)+".sst")
}

func (s *Store) shareTables(share *stagedShare) (paths []string) {
	for n := range share.Tables {
		paths = append(paths, s.shareTable(share.tag, n))
	}
	return paths
}

func (s *Store) manifestPath(tag version) string { return s.fs.PathJoin(s.shareDir(tag), "manifest") }

func (s *Store) writeManifest(share *stagedShare) error {
	data, err := binary.Append(nil, binary.BigEndian, share.manifest)
	if err != nil {
		return err
	}
	path := s.manifestPath(share.tag)
	file, err := disk.CreateChecked(s.fs, path+".new", data)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(s.fs.Rename(path+".new", path), s.syncDir(s.shareDir(share.tag)), s.syncDir(s.sharesDir()))
}

func (s *Store) syncDir(path string) error {
	dir, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// readShare returns nil if the staging is unfinished or partly removed.
func (s *Store) readShare(tag version) (*stagedShare, error) {
	share := &stagedShare{tag: tag}
	data, err := disk.ReadChecked(s.fs, s.manifestPath(tag))
	if data == nil {
		return nil, err
	}
	if _, err := binary.Decode(data, binary.BigEndian, &share.manifest); err != nil {
		return nil, err
	}
	for _, path := range s.shareTables(share) {
		if _, err := s.fs.Stat(path); err != nil {
			return nil, disk.IgnoreNotExist(err)
		}
	}
	share.committed.Store(uint64(s.imports.Load().revision(tag)))
	return share, checkFormat(uint64(share.Format))
}

// loadShares finds the finished stagings and removes the others.
func (s *Store) loadShares() error {
	s.shares.byID, s.shares.nextTag = map[ImportID]*stagedShare{}, version(len(*s.imports.Load()))
	if err := errors.Join(s.fs.MkdirAll(s.sharesDir(), 0o700), s.syncDir(s.dir)); err != nil {
		return err
	}
	names, err := s.fs.List(s.sharesDir())
	if err != nil {
		return err
	}
	for _, name := range names {
		tag, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		share, err := s.readShare(version(tag))
		if err == nil && (share == nil || !s.shares.add(share)) {
			err = s.fs.RemoveAll(s.shareDir(version(tag)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
