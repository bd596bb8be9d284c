package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	maxAttempts = 8
	retryPause  = 500 * time.Millisecond
)

// isPassing reports whether a call that failed so may succeed later, or may even have taken effect.
func isPassing(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded || fault.ReasonOf(status.Convert(err)) == fault.OverQuota
}

// isRefusal reports whether a call that failed so has certainly had no effect.
func isRefusal(err error) bool {
	return slices.Contains([]codes.Code{
		codes.AlreadyExists, codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented,
	}, status.Code(err)) || lacksRoom(err)
}

// lacksRoom reports whether a node has refused a commit for lack of space.
func lacksRoom(err error) bool { return infoOf(err).GetMetadata()[loading.FullNode] != "" }

// infoOf returns the details of a server's error, or nil.
func infoOf(err error) *errdetails.ErrorInfo {
	for _, detail := range status.Convert(err).Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok {
			return info
		}
	}
	return nil
}

// patiently has a call repeated for up to a minute, whenever the node says that its key's quota will let it in.
func patiently(ctx context.Context, call func(grpc.ClientConnInterface) error) func(grpc.ClientConnInterface) error {
	return func(node grpc.ClientConnInterface) error {
		for began := time.Now(); ; {
			err := call(node)
			wait, told := fault.RetryAfter(err)
			if !told || time.Since(began) > time.Minute {
				return err
			}
			if due, isKept := ctx.Value(quotaDueKey{}).(*atomic.Pointer[time.Time]); isKept {
				due.Store(new(time.Now().Add(wait)))
			}
			if !pause.For(ctx, wait) {
				return err
			}
		}
	}
}

// quotaDueKey is that of a context's place in which patiently notes when it will next try.
type quotaDueKey struct{}

// retry calls one node after another, from the given one, until a failure is not a passing one.
func retry(ctx context.Context, nodes []grpc.ClientConnInterface, first int, call func(grpc.ClientConnInterface) error) (err error) {
	for try := range maxAttempts {
		if !pause.For(ctx, time.Duration(try)*retryPause) {
			return ctx.Err()
		}
		if err = call(nodes[(first+try)%len(nodes)]); !isPassing(err) {
			break
		}
	}
	return err
}

// stage returns the part that holds a chunk, which it sends unless an earlier run has.
func (r *run) stage(ctx context.Context, spill loading.ID, c *chunk, digest string) (part loading.ID, resumed bool, _ error) {
	if part, staged := r.ledger.part(digest, spill); staged {
		return part, true, nil
	}
	err := retry(ctx, r.Nodes, c.number, func(node grpc.ClientConnInterface) (err error) {
		part, err = loading.Client{Conn: node, Spill: spill}.StageRows(ctx, func(add func(*tuple.Tuple) error) error {
			return cmp.Or(r.eachParsed(c.rows, add), c.repeat)
		})
		return err
	})
	if status.Code(err) == codes.ResourceExhausted && !isPassing(err) {
		r.outOfRoom.Store(true)
	}
	if err != nil {
		return part, false, explain(err, slices.Values(c.rows))
	}
	return part, false, r.ledger.noteStaged(digest, spill, part)
}

// commit commits what a pass has staged, or returns the parts that must be staged again.
func (r *run) commit(ctx context.Context, p *pass, resending bool) (outcome loading.Outcome, _ error) {
	var small []byte
	err := r.eachParsed(p.small, func(t *tuple.Tuple) error {
		relationship, err := wire.Relationship(*t)
		if err == nil { // Encoded messages add up to the message with all their items.
			small, err = proto.MarshalOptions{}.MarshalAppend(small, &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{relationship}})
		}
		return err
	})
	empty := len(p.small)+len(p.parts) == 0
	if empty && r.ledger.inDoubt {
		return outcome, errOtherRows
	}
	if err != nil || empty {
		return outcome, err
	}
	request, err := r.nameLoad(ctx, p)
	if err != nil {
		return outcome, err
	}
	request.Parts, request.Small, request.Overwrite = p.parts, small, r.Overwrite
	request.Spill, request.Resending = p.spill, resending
	return r.sendCommit(ctx, p, request)
}

// sendCommit has the ledger in doubt for as long as the commit may have taken effect unreported.
func (r *run) sendCommit(ctx context.Context, p *pass, request loading.Commit) (outcome loading.Outcome, err error) {
	doubtedBefore := r.ledger.inDoubt
	if err := r.ledger.noteDoubt(request.Load, true); err != nil {
		return outcome, err
	}
	var doubted bool
	if r.isShared() {
		outcome, doubted, err = r.commitTogether(ctx, p, request)
	} else {
		outcome, doubted, err = r.commitAlone(ctx, request)
		r.committed = cmp.Or(request.RecordAs, request.Load)
	}
	if lacksRoom(err) {
		r.outOfRoom.Store(true)
	}
	if outcome.WrittenAt != "" {
		used := p.parts
		if outcome.Repeated {
			used = nil
		}
		r.keep(ctx, loading.Keep{Abandoned: r.ledger.partsBut(used)})
		return outcome, err
	}
	if err != nil {
		err = explain(err, r.rowsOf(p))
	}
	return outcome, errors.Join(err, r.ledger.noteDoubt(request.Load, doubtedBefore || doubted), r.ledger.noteLost(outcome.Lost))
}

// commitAlone sends a commit until it has an answer. It reports whether one of its calls may have taken effect unreported.
func (r *run) commitAlone(ctx context.Context, request loading.Commit) (outcome loading.Outcome, doubted bool, err error) {
	if r.Waiting != nil && len(request.Parts) > 1 {
		r.Waiting(nil)
	}
	if err := r.sendLoads(ctx); err != nil {
		return outcome, false, err
	}
	err = retry(ctx, r.Nodes, 0, func(node grpc.ClientConnInterface) (err error) {
		if client := (loading.Client{Conn: node}); r.backup == "" {
			outcome, err = client.Commit(ctx, request)
		} else {
			outcome, err = client.FinishRestore(ctx, loading.FinishRestore{Backup: r.backup, Parts: request.Parts, Spill: request.Spill, Resending: request.Resending})
		}
		if err != nil && !isRefusal(err) {
			doubted = true
		}
		return err
	})
	if outcome.Repeated && request.RecordAs != (loading.ID{}) {
		err = r.checkSameRows(ctx, request.RecordAs)
	}
	outcome.Repeated = outcome.Repeated && !doubted // Or else the earlier call may have been this run's.
	return outcome, doubted, err
}

// rowsOf reads the rows of a pass again, as far as that is possible.
func (r *run) rowsOf(p *pass) iter.Seq[row] {
	return func(yield func(row) bool) {
		if p.small != nil {
			slices.Values(p.small)(yield)
		} else if r.rewind() {
			for row, err := range r.allRows() {
				if err != nil || !yield(row) { // They only explain another error.
					return
				}
			}
		}
	}
}

// eachParsed parses rows, checks them against the schema, and passes them on.
func (r *run) eachParsed(rows []row, add func(*tuple.Tuple) error) (err error) {
	var t tuple.Tuple
	for i := 0; i < len(rows) && err == nil; i++ {
		if t, err = r.parse(rows[i]); err == nil {
			err = add(&t)
		}
	}
	return err
}

func (r *run) parse(row row) (tuple.Tuple, error) {
	t, err := tuple.Parse(row.text)
	if err == nil {
		err = r.schema.CheckUpdate(tuple.Update{Tuple: t})
	}
	if err = cmp.Or(err, checkLimits(t, r.backup != "")); err != nil {
		return t, row.wrap(plain(err))
	}
	return t, nil
}

// explain adds to a server's error the line, or the lines, that it is about.
func explain(err error, rows iter.Seq[row]) error {
	s, fromServer := status.FromError(err)
	if !fromServer {
		return err
	}
	if s.Code() == codes.Unimplemented {
		return fmt.Errorf("the node runs an older release than this program; upgrade the cluster first (%s)", s.Message())
	}
	key := infoOf(err).GetMetadata()["relationship"]
	if key == "" {
		return plain(err)
	}
	var named []row
	for row := range rows {
		if row.key() == key {
			if named = append(named, row); len(named) == 2 {
				break
			}
		}
	}
	switch exists := s.Code() == codes.AlreadyExists; {
	case len(named) == 0 && exists:
		return fmt.Errorf("%s is in the cluster already, or is repeated; %s", key, overwriteRemedy)
	case len(named) == 0:
		return fmt.Errorf("%s: %s", key, s.Message())
	case !exists:
		return named[0].wrap(plain(err))
	case len(named) == 1:
		return named[0].wrap(fmt.Errorf("%s is in the cluster already; %s", key, overwriteRemedy))
	default:
		return named[1].repeats(named[0])
	}
}

// CheckLimits refuses a relationship that no import takes, whatever the schema.
func CheckLimits(t tuple.Tuple) error { return plain(checkLimits(t, false)) }

func checkLimits(t tuple.Tuple, restoring bool) (err error) {
	if len(t.Context) > tuple.MaxContextBytes {
		err = fmt.Errorf("the caveat's context is %d bytes, but the maximum is %d", len(t.Context), tuple.MaxContextBytes)
	}
	if err == nil && t.Context != "" && !restoring { // A restore may bring any nesting that was once stored.
		var arguments *structpb.Struct
		if arguments, err = tuple.DecodeContext(t.Context); err == nil {
			err = wire.CheckNesting("the caveat context", arguments)
		}
	}
	return cmp.Or(err, wire.CheckExpiry(t))
}
