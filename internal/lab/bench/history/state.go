package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"quillhouse.example/pemba/internal/lab/bench/workload"
)

// Version numbers the stored forms of State and Record, and with them what a workload.Spec stands for.
const Version = 1

const stateFile = "bench.json"

// State is what a server holds between runs, so that one load can serve many verified runs.
type State struct {
	Version int           `json:"version"`
	Spec    workload.Spec `json:"spec"`
	// Loaded lists the data that is wholly loaded: scenarios by name, and the base data as "".
	Loaded []string `json:"loaded"`
	// Loading is set while some of the next body of data may be loaded.
	Loading bool `json:"loading"`
	// At is the snapshot that Changed describes.
	At Snapshot `json:"at"`
	// Behind is set if writes that are not in Changed may have been applied after At.
	Behind bool `json:"behind"`
	// Changed holds the tuples that differ from the loaded data, and Unsure those that may.
	Changed []workload.Update `json:"changed"`
	Unsure  []workload.Tuple  `json:"unsure"`
}

// ReadState returns the state kept in dir. The error matches fs.ErrNotExist if there is none.
func ReadState(dir string) (*State, error) {
	path := filepath.Join(dir, stateFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var s State
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if s.Version != Version {
		return nil, fmt.Errorf("%s has format %d, and this program reads format %d; load the data again with a new state directory", path, s.Version, Version)
	}
	return &s, nil
}

// Save replaces the state kept in dir.
func (s *State) Save(dir string) error {
	s.Version = Version
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	path := filepath.Join(dir, stateFile)
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
