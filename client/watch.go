package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// watchRequestBytes is where the checks of one Add are cut into requests.
const watchRequestBytes = 256 << 10

// Watcher reports when the answers of some checks change. Add and Remove may be called while Next waits.
type Watcher struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	stream  watching.WatchedCheckService_WatchChecksBidiClient
	arrived chan struct{}

	sending sync.Mutex // guards added, and is held for each send
	added   int

	mu sync.Mutex // guards watched and unread
	// watched has the indexes that were added and not removed, and whether each has had an answer.
	// The node may answer others until it reads their removal.
	watched map[int]bool
	// unread has each check's newest answer, until Next takes it. So a slow reader is never given old news.
	unread map[int]Answer
}

// Answer is the new answer of a watched check.
type Answer struct {
	// Index is the check's, from Add.
	Index int
	Result
	// Err says why the check has no answer for now, as when the schema lacks its permission.
	Err error
}

// WatchChecks returns a watcher with no checks. It lasts until ctx ends, Close is called, or Next fails.
func (c *Client) WatchChecks(ctx context.Context) (*Watcher, error) {
	w := &Watcher{arrived: make(chan struct{}, 1), watched: map[int]bool{}, unread: map[int]Answer{}}
	w.ctx, w.end = context.WithCancelCause(ctx)
	var err error
	if w.stream, err = watching.NewWatchedCheckServiceClient(c).WatchChecksBidi(w.ctx); err != nil {
		w.end(err)
		return nil, err
	}
	_ = w.stream.Send(&watching.WatchChecksRequest{}) // The node's checkpoints begin with this. Next has the cause of a failure.
	go w.receive()
	return w, nil
}

func (w *Watcher) receive() {
	silence := time.AfterFunc(watching.MaxSilence, func() {
		w.end(status.Errorf(codes.Unavailable, "the node has not confirmed the watched checks for %v", watching.MaxSilence))
	})
	defer silence.Stop()
	var delays checkpointDelays
	for {
		response, err := w.stream.Recv()
		if err != nil {
			w.end(err)
			return
		}
		if len(response.GetChanges()) == 0 {
			silence.Reset(watching.MaxSilence - delays.add(response.GetSecondsOpen()))
			continue
		}
		w.mu.Lock()
		for _, change := range response.GetChanges() {
			answer := Answer{Index: int(change.GetIndex()), Err: status.ErrorProto(change.GetError())}
			if answer.Err == nil {
				allowed := change.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
				answer.Result = Result{allowed, change.GetMissingRequiredContext(), Token(response.GetCheckedAt().GetToken())}
			}
			if _, isWatched := w.watched[answer.Index]; isWatched {
				w.watched[answer.Index], w.unread[answer.Index] = true, answer
			}
		}
		w.mu.Unlock()
		pause.Wake(w.arrived)
	}
}

// checkpointDelays works out how much longer each checkpoint took to arrive than the quickest did.
type checkpointDelays struct {
	arrivedAt   time.Time
	secondsOpen float64
	delay       time.Duration
}

// maxDrift is the share of the time by which the node's clock may be slower than the client's.
const maxDrift = 0.001

// add returns the delay of a checkpoint that has just arrived. Those of version 7 bear no time.
func (d *checkpointDelays) add(secondsOpen float64) time.Duration {
	if d.secondsOpen > 0 {
		gained := time.Since(d.arrivedAt).Seconds()*(1-maxDrift) - (secondsOpen - d.secondsOpen)
		d.delay = max(0, d.delay+time.Duration(gained*float64(time.Second)))
	}
	d.arrivedAt, d.secondsOpen = time.Now(), secondsOpen
	return d.delay
}

// Next waits for answers that are new or have changed, and returns them in the order of their indexes.
// After an error no earlier answer may be trusted, and the watcher has ended. It gives one after 5 s
// without recent word from its node, or without the first answer of a check.
func (w *Watcher) Next() ([]Answer, error) {
	for w.ctx.Err() == nil {
		w.mu.Lock()
		answers := slices.SortedFunc(maps.Values(w.unread), func(a, b Answer) int { return a.Index - b.Index })
		w.unread = map[int]Answer{}
		w.mu.Unlock()
		if len(answers) > 0 {
			return answers, nil
		}
		select {
		case <-w.arrived:
		case <-w.ctx.Done():
		}
	}
	return nil, context.Cause(w.ctx)
}

// Add begins to watch some checks, and returns the index of the first. The others follow it. A check that a node
// refuses as invalid, or as beyond the key, ends the watcher.
func (w *Watcher) Add(checks ...Check) (first int, _ error) {
	requests, sizeBytes := []*watching.WatchChecksRequest{{}}, 0
	var token Token
	fully := false
	for _, check := range checks {
		item := &v1.CheckBulkPermissionsRequestItem{
			Resource: wire.Object(tuple.Object(check.Resource)), Permission: check.Permission,
			Subject: wire.Subject(tuple.Subject{Object: tuple.Object(check.Subject), Relation: check.SubjectRelation}),
		}
		if len(check.Context) > 0 {
			var err error
			if item.Context, err = structpb.NewStruct(exactFields(check.Context)); err != nil {
				return 0, status.Errorf(codes.InvalidArgument, "a check's context: %v", err)
			}
		}
		if sizeBytes += item.SizeVT(); sizeBytes > watchRequestBytes {
			requests, sizeBytes = append(requests, new(watching.WatchChecksRequest)), 0
		}
		last := requests[len(requests)-1]
		last.Items, token, fully = append(last.Items, item), Newer(token, check.Token), fully || check.FullyConsistent
	}
	if token != "" {
		requests[0].Consistency = wire.AtLeast(&v1.ZedToken{Token: string(token)})
	}
	if fully {
		requests = slices.Insert(requests, 0, &watching.WatchChecksRequest{Consistency: wire.Latest()})
	}
	w.sending.Lock()
	defer w.sending.Unlock()
	first, w.added = w.added, w.added+len(checks)
	w.mu.Lock()
	for index := first; index < w.added; index++ {
		w.watched[index] = false
	}
	w.mu.Unlock()
	from, to := first, w.added
	time.AfterFunc(watching.MaxSilence, func() { w.requireAnswers(from, to) })
	return first, w.send(requests...)
}

// requireAnswers ends the watcher if a check in a range of indexes has had no answer.
func (w *Watcher) requireAnswers(from, to int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for index := from; index < to; index++ {
		if isAnswered, isWatched := w.watched[index]; isWatched && !isAnswered {
			w.end(status.Errorf(codes.Unavailable, "the node has not answered the watched check %d within %v", index, watching.MaxSilence))
			return
		}
	}
}

// Remove stops watching some checks. No call of Next that begins after Remove has returned gives an answer for them.
func (w *Watcher) Remove(indexes ...int) error {
	w.sending.Lock()
	defer w.sending.Unlock()
	request := new(watching.WatchChecksRequest)
	for _, index := range indexes {
		if index < 0 || index >= w.added {
			return status.Errorf(codes.InvalidArgument, "no check has the index %d", index)
		}
		request.Remove = append(request.Remove, uint32(index))
	}
	w.mu.Lock()
	for _, index := range indexes {
		delete(w.watched, index)
		delete(w.unread, index)
	}
	w.mu.Unlock()
	return w.send(request)
}

func (w *Watcher) send(requests ...*watching.WatchChecksRequest) error {
	for _, request := range requests {
		if w.stream.Send(request) != nil { // The receiver is about to find the cause.
			<-w.ctx.Done()
			break
		}
	}
	return context.Cause(w.ctx)
}

// Close ends the watcher.
func (w *Watcher) Close() { w.end(nil) }
