package archive

import (
	"context"
	"errors"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// isShared reports whether other machines bring the rest of the load.
func (im *Importer) isShared() bool { return im.Member.Of > 1 }

// sharedLoad returns the name that all the machines know their load by.
func (r *run) sharedLoad() loading.ID {
	if r.backup != "" { // A cluster has one restore, and machines whose backups differ must meet to learn that.
		return loading.LoadID("restore", "")
	}
	load, _ := loading.NamedLoad(r.ID, "")
	return load
}

// spill names the one that the run's parts are added to, if there are several.
func (r *run) spill() loading.ID {
	switch {
	case !r.isShared():
		return r.ledger.lastSpill()
	case r.backup != "": // One snapshot may have been divided in two ways, whose parts must not be mixed.
		return loading.LoadID(string(r.backup), strconv.Itoa(r.backupParts))
	}
	return r.sharedLoad()
}

// commitTogether offers a pass's parts to the load's first machine, which commits them with all the others.
func (r *run) commitTogether(ctx context.Context, p *pass, request loading.Commit) (_ loading.Outcome, doubted bool, _ error) {
	group := loading.Group{Load: r.sharedLoad(), Waiting: r.Waiting, Call: func(call func(loading.Client) error) error {
		return retry(ctx, r.Nodes, 0, func(node grpc.ClientConnInterface) error { return call(loading.Client{Conn: node}) })
	}}
	own := loading.Offer{Member: r.Member, Parts: p.parts, Spill: p.spill, Content: p.sum.text(), Overwrite: r.Overwrite, Resending: request.Resending}
	result, err := group.Commit(ctx, own, func(offers []loading.Offer) (result loading.Result, err error) {
		var total rowSum
		for _, o := range offers {
			sum, err := parseSum(o.Content)
			if err != nil {
				return result, status.Errorf(codes.InvalidArgument, "part %v of the load was not sent by pemba import", o.Member)
			}
			total.add(sum)
		}
		all := request.Of(offers)
		if r.backup == "" {
			all.Load, all.RecordAs = loading.NamedLoad(r.ID, total.text())
			err = r.checkNamedFromStart(ctx, &pass{sum: total}, all.Load)
		}
		if err == nil {
			result.Outcome, result.InDoubt, err = r.commitAlone(ctx, all)
		}
		if errors.Is(err, errIDUsed) || errors.Is(err, errCannotResume) {
			err = status.Error(codes.FailedPrecondition, err.Error())
		}
		return result, err
	})
	failedInDoubt := err != nil && !isRefusal(err) && !errors.Is(err, loading.ErrOtherRows)
	return result.Outcome, result.InDoubt || failedInDoubt, err
}
