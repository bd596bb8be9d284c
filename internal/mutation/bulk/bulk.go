// Package bulk commits many relationships as one transaction, a load.
//
// A small load is an ordinary write. A large one is too big to send to every node through the log, so its rows go
// straight to their owners, in parts, and only a small record goes through the log:
//
//  1. Deal (part.go). The node that receives a part packs its rows, and sends each node those of its slots, unsorted.
//     They cross to each region once, and pass down a tree of its cells, in each of which one node deals them out.
//  2. Sort (sort.go). Each node sorts what it has of all the parts, once, and stores it durably but unseen, as its partition.
//     Until then the parts lie in a spill. A part that names no spill is sorted as it arrives.
//  3. Commit (load.go). The partitions are counted and checked, and one Import record names them. Just before that,
//     every busy node reads what its skeleton needs of them (announce.go).
//
// The stream of ImportBulkRelationships is a load of one part (stream.go). The clients of one load find each other
// through the nodes (board.go).
//
// The record names the lists that the rows change, unless they are very many, so that nodes keep their other copies.
// Applying it makes a node's partition visible. A node that missed its partition fetches it from the others.
package bulk

import (
	"context"
	"log/slog"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/peers"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// Replica is a node's view of the log. *replica.Replica implements it.
type Replica interface {
	MergeLoadNames(context.Context) error
	write.Graph
	Cluster() *ident.Cluster
	At(context.Context, tuple.Revision) (*replica.Snapshot, error)
	AwaitDisk(context.Context, tuple.Revision) error
	Routes() *replica.Routes
	Copies(*placement.Placement) (placement.Copies, error)
	Vouch(context.Context, tuple.Revision) (ident.SlotSet, error)
}

// Config holds the parts of a node that imports use.
type Config struct {
	Endpoint *mesh.Endpoint
	Store    *store.Store
	Replica  Replica
	Feed     write.Log
	Writer   *write.Writer
	// ReadAhead gets the node ready for the commit of some parts, which may come within a time.
	ReadAhead func(_ context.Context, parts []store.ImportID, keptFor time.Duration) (hasRead bool, _ error)
	Logger    *slog.Logger
}

// Importer coordinates the imports that clients send to a node, and takes part in those of other nodes.
type Importer struct {
	Config
	// unwritten is how an error says that it changed nothing.
	unwritten  string
	stragglers *peers.Suspects
	boards     *boards
}

// New returns an importer that serves other nodes until the endpoint is closed.
func New(config Config) *Importer {
	im := &Importer{Config: config, unwritten: "nothing was imported", stragglers: new(peers.Suspects)}
	im.boards = &boards{byName: map[loading.ID]*board{}}
	mesh.Handle(im.Endpoint, postMethod, im.servePost)
	im.Endpoint.HandleStream(stageService, im.serveStage)
	im.Endpoint.HandleStream(sortService, im.serveSort)
	mesh.Handle(im.Endpoint, unstageMethod, im.serveUnstage)
	im.Endpoint.HandleStream(validationService, im.serveValidation)
	mesh.Handle(im.Endpoint, keepMethod, im.serveKeep)
	mesh.Handle(im.Endpoint, announceMethod, im.serveAnnouncement)
	return im
}
