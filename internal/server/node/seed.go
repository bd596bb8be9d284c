package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	introduceMethod = "node.introduce"
	seedTimeout     = 5 * time.Second
	// introductionFile lets a node that joined by a seed start again when the seed has gone.
	introductionFile   = "introduction.json"
	introductionFormat = 1
)

// Introduction is what a new node needs to learn from any running node or voter.
type Introduction struct {
	Format int    `json:"format"`
	Region string `json:"region"`
	// Voters are the voters' addresses, nearest first.
	Voters   []string `json:"voters"`
	Settings Settings `json:"settings"`
	// KeptAt is the address of the node that wrote this to its disk. Earlier releases do not say.
	KeptAt string `json:"kept_at,omitempty"`
}

// Settings are those that all the nodes of a cluster must share, since any of them may act for it. Zero means the default.
type Settings struct {
	History   time.Duration `json:"history"`
	LogTail   time.Duration `json:"log_tail"`
	DeadAfter time.Duration `json:"dead_after"`
}

// Complete returns a config file with the settings in the place of those that it leaves out.
func (s Settings) Complete(file config.Cluster) config.Cluster {
	file.History = cmp.Or(file.History, config.Duration(s.History))
	file.LogTail = cmp.Or(file.LogTail, config.Duration(s.LogTail))
	file.DeadAfter = cmp.Or(file.DeadAfter, config.Duration(s.DeadAfter))
	return file
}

func answerAsSeed(endpoint *mesh.Endpoint, region string, settings Settings, voters func() []string) {
	mesh.Handle(endpoint, introduceMethod, func(context.Context, struct{}) (Introduction, error) {
		return Introduction{Format: introductionFormat, Region: region, Voters: voters(), Settings: settings}, nil
	})
}

// votersAt returns a way to ask a seed who the voters are now, or nil if there is no seed.
func votersAt(endpoint *mesh.Endpoint, seed string) func(context.Context) []string {
	if seed == "" {
		return nil
	}
	return func(ctx context.Context) []string {
		introduction, _ := mesh.Call[struct{}, Introduction](ctx, endpoint, seed, introduceMethod, struct{}{}) // A call that fails names none.
		return introduction.Voters
	}
}

// Introduce asks the process at a seed address about its cluster. If that fails, it returns the answer that an
// earlier call kept in the host's directory, unless the node had another address then: the directory may be a copy that
// is meant for another cluster, and the answer would lead it to the real one.
func (h Host) Introduce(ctx context.Context, seed string) (Introduction, error) {
	endpoint, err := mesh.Listen(h.Network, "", h.Credentials)
	if err != nil {
		return Introduction{}, err
	}
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	introduction, err := mesh.Call[struct{}, Introduction](ctx, endpoint, seed, introduceMethod, struct{}{})
	if err == nil {
		introduction.KeptAt = h.Addr
		return introduction, h.keep(introduction)
	}
	introduction, keptErr := h.kept()
	if keptErr != nil {
		return introduction, fmt.Errorf("the seed %s did not answer; it must be the address at which other processes reach "+
			"a running node or voter, not a port for clients: %w", seed, err)
	}
	if introduction.KeptAt != "" && introduction.KeptAt != h.Addr {
		return Introduction{}, fmt.Errorf("the seed %s did not answer, and this node's data was last used at %s, so the voters that it "+
			"names may be another cluster's: give a --seed that is running: %w", seed, introduction.KeptAt, err)
	}
	h.Logger.Warn("the seed did not answer, so the voters are taken from an earlier start", "seed", seed, "error", err)
	return introduction, nil
}

// keepIntroduced keeps a joined node's introduction up to date until the context ends, since every voter may be replaced.
func (h Host) keepIntroduced(ctx context.Context, voters func() []string) {
	kept, err := h.kept()
	if err != nil {
		return
	}
	sorted := func(addrs []string) []string { return slices.Sorted(slices.Values(addrs)) }
	for pause.For(ctx, time.Second) {
		next := kept
		next.Voters, next.KeptAt = voters(), h.Addr
		if next.KeptAt == kept.KeptAt && slices.Equal(sorted(next.Voters), sorted(kept.Voters)) {
			continue
		}
		if err := h.keep(next); err != nil {
			h.Logger.Warn("the new voters could not be written down, so the next start may need a seed", "error", err)
			continue
		}
		kept = next
	}
}

func (h Host) keep(introduction Introduction) error {
	if err := h.FS.MkdirAll(h.Dir, 0o700); err != nil {
		return err
	}
	path := h.FS.PathJoin(h.Dir, introductionFile)
	file, err := h.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(introduction), file.Sync(), file.Close()); err != nil {
		return err
	}
	return h.FS.Rename(path+".new", path)
}

func (h Host) kept() (introduction Introduction, _ error) {
	file, err := h.FS.Open(h.FS.PathJoin(h.Dir, introductionFile))
	if err != nil {
		return introduction, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&introduction); err != nil {
		return introduction, err
	}
	if introduction.Format != introductionFormat || len(introduction.Voters) == 0 {
		return introduction, fmt.Errorf("%s has format %d, not %d", introductionFile, introduction.Format, introductionFormat)
	}
	return introduction, nil
}
