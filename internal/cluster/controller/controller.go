// Package controller looks after a cluster without an operator: it enrols nodes, completes slot moves,
// replaces dead nodes' copies, trims the log and raises the cluster's format after an upgrade.
//
// Every node runs one, but in each region only one at a time surveys the region's nodes, so the work grows
// in step with the cluster. Nothing depends on there being exactly one. A controller remembers no reports from
// one survey to the next, so they cannot outlive a node's disk, and each of its decisions names the placement
// that it was made for, so the log refuses it if that has changed.
//
// Its methods on the mesh are named "steward.*", as every release calls them.
package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// DefaultDeadAfter is how long a node may be silent before its slots are copied again.
	DefaultDeadAfter = 5 * time.Minute
	// DefaultLogTail is how much of the log is kept although it is no longer needed for safety.
	DefaultLogTail = time.Hour

	surveyInterval = 2 * time.Second
	// A node starts to survey when no node ahead of it has for patience, plus patienceStep for each of those.
	patience     = 3 * surveyInterval
	patienceStep = 250 * time.Millisecond
	// maxSurveys bounds those that follow each other without a pause.
	maxSurveys = 8
	// proposalTimeout bounds one call to the log.
	proposalTimeout = 10 * time.Second
)

// Log is the part of feed.Client that a controller needs beside the replica's.
type Log interface {
	Trim(ctx context.Context, through, placement tuple.Revision) error
}

// Config is what a controller is made from.
type Config struct {
	Replica  *replica.Replica
	Endpoint *mesh.Endpoint
	Log      Log
	// Self is the node as configured. Its Cell may be placement.AnyCell or OwnCell.
	Self placement.Member
	// Rejoin makes a node that left before this start join again, with its old disk. It is off so that a node which
	// an operator has removed stays out. Turn it on where an autoscaler reuses disks. See journal/replicas.md.
	Rejoin bool
	Format format.Limit
	// Version is the program's, for Status.
	Version string
	// RoomBytes is the memory that the node can spare to prepare a schema.
	RoomBytes int
	// Load returns how busy the node is, for Status.
	Load func() meter.Load
	// NoteBackup makes Load report that a continuous backup is so far behind.
	NoteBackup func(behind time.Duration)
	// Cold returns the slots that it has on disk and has yet to read into memory.
	Cold func() ident.SlotSet
	// KeyErrors says what is wrong with its key file, if anything, for Status.
	KeyErrors func() string
	// Warnings is as in NodeStatus.
	Warnings func() []string
	// Complaints returns what the node finds slow at this moment, for Status.
	Complaints func() []Complaint
	// SyncTime returns how long its disk takes to sync, for Status.
	SyncTime func() time.Duration
	// Resuming reports whether it could not serve a moment ago, for Status.
	Resuming func() bool
	// DeadAfter and LogTail take their defaults when zero.
	DeadAfter time.Duration
	LogTail   time.Duration
	Logger    *slog.Logger
}

// Controller is one node's part in looking after the cluster.
type Controller struct {
	config  Config
	replica *replica.Replica
	logger  *slog.Logger
	tail    tail

	complaints complaints
	backup     backupTracker

	mu sync.Mutex // guards deferredAt and remote
	// deferredAt is when a controller ahead of this one last surveyed this node.
	deferredAt time.Time
	// remote is what reads in other regions need of this one's history.
	remote replica.Retention

	// The rest belongs to the loop that surveys.
	surveyedAt  time.Time
	silentSince map[string]time.Time
	retention   replica.Retention
}

// New returns a controller that answers other nodes at once, and acts once it is Run.
func New(config Config) *Controller {
	config.DeadAfter, config.LogTail = cmp.Or(config.DeadAfter, DefaultDeadAfter), cmp.Or(config.LogTail, DefaultLogTail)
	s := &Controller{
		config: config, replica: config.Replica, deferredAt: time.Now(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	s.replica.Observe(&s.tail)
	mesh.Handle(config.Endpoint, reportMethod, s.report)
	mesh.Handle(config.Endpoint, regionMethod, s.surveyForOthers)
	mesh.Handle(config.Endpoint, statusMethod, func(ctx context.Context, _ struct{}) (*Status, error) { return s.Status(ctx) })
	mesh.Handle(config.Endpoint, leaveMethod, s.leave)
	return s
}

// Run works until the context ends, and then returns nil. Any other result is a reason for the node to
// stop: ErrLeft, or why it cannot join.
func (s *Controller) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loops.Go(func() { every(ctx, surveyInterval, s.tendRegion) })
	loops.Go(func() { every(ctx, min(trimInterval, max(s.config.LogTail, surveyInterval)), s.tendLog) })
	loops.Go(func() { s.tendFormat(ctx) })
	if err := s.stayEnrolled(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func every(ctx context.Context, interval time.Duration, do func(context.Context)) {
	for pause.For(ctx, interval) {
		do(ctx)
	}
}

// onDuty returns the routes if this node should survey its region now, and nil otherwise. A node that is
// cut off from the log never should: it is more likely the one at fault.
func (s *Controller) onDuty() *replica.Routes {
	if !s.replica.Fresh() {
		return nil
	}
	routes := s.replica.Routes()
	rank := rankOf(routes, routes.Self.Name)
	s.mu.Lock()
	defer s.mu.Unlock()
	if rank == 0 || (rank > 0 && time.Since(s.deferredAt) > patience+time.Duration(rank)*patienceStep) {
		return routes
	}
	return nil
}

// rankOf returns a node's place in its region's line of controllers, or -1.
func rankOf(routes *replica.Routes, name string) int {
	return slices.IndexFunc(routes.Region(), func(m *placement.Member) bool { return m.Name == name })
}

// tendRegion surveys the region, and changes the placement if that is called for. Regions that have suffered together
// decide together, and the log takes only one of their changes. So the others survey again at once.
func (s *Controller) tendRegion(ctx context.Context) {
	for attempt := 1; ; attempt++ {
		err := s.surveyAndDecide(ctx)
		if errors.Is(err, change.ErrConflict) && attempt < maxSurveys && s.sync(ctx) == nil {
			continue
		}
		if err != nil {
			s.logger.Info("the placement was not changed; the next survey will try again", "error", err)
		}
		return
	}
}

// surveyAndDecide proposes a placement if moves are complete, or nodes are dead or back.
func (s *Controller) surveyAndDecide(ctx context.Context) error {
	routes := s.onDuty()
	if routes == nil {
		return nil
	}
	s.mu.Lock()
	advice := &advice{From: routes.Self.Name, Retention: s.retention.Merge(s.remote), Backup: s.backup.latest()}
	s.mu.Unlock()
	survey := s.survey(ctx, routes, routes.Self.Region, advice)
	s.retention = survey.retention()
	s.inheritBackup(routes.Placement)

	var next *placement.Placement
	var err error
	switch dead, cells, back := survey.replaceable(s.longSilent(survey)), survey.settled(), survey.returned(); {
	case len(cells) > 0:
		s.logger.Info("slot moves are complete", "cells", len(cells))
		next, err = routes.Placement.Settle(cells...)
	case len(dead) > 0:
		s.logger.Warn("nodes have stayed silent, so their slots will be copied again", "nodes", dead, "after", s.config.DeadAfter)
		next, err = routes.Placement.Fail(dead...)
	case len(back) > 1: // Each would enter itself, but only one at a time.
		s.logger.Info("nodes have come back", "nodes", back)
		routes = s.replica.Routes() // This rests on no report of slots, so it holds under a later placement too.
		next, err = routes.Placement.Readmit(back...)
	default:
		return nil
	}
	if err != nil {
		return err
	}
	return s.propose(ctx, routes, next)
}

// longSilent returns the nodes that have missed every one of an unbroken run of surveys for DeadAfter.
func (s *Controller) longSilent(survey *survey) map[string]bool {
	previous := s.silentSince
	if time.Since(s.surveyedAt) > patience {
		previous = nil
	}
	s.surveyedAt, s.silentSince = time.Now(), map[string]time.Time{}
	dead := map[string]bool{}
	for _, m := range survey.region.Members {
		if survey.reports[m.Name] == nil {
			s.silentSince[m.Name] = cmp.Or(previous[m.Name], s.surveyedAt)
			dead[m.Name] = time.Since(s.silentSince[m.Name]) >= s.config.DeadAfter
		}
	}
	return dead
}
