package feed

import (
	"context"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Terms returns the log's terms, which tokens name. They cover every record, checkpoint and receipt that the client
// has returned. A receipt may come before its record, so the reply to a proposal has any terms that the node lacked.
func (c *Client) Terms() token.Terms { return *c.following.terms.Load() }

// learnTerms takes the end of a history's list of terms, which must leave no gap after the node's.
func (f *following) learnTerms(name message.ClusterName, latest token.Terms) {
	isNews := func() bool { return latest.Last().First > f.terms.Load().Last().First }
	if !isNews() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if isNews() && name == f.current.Load().name {
		known := *f.terms.Load()
		if invariants.Enabled {
			invariants.Assert(len(known) == 0 || latest[0].First <= known.Last().First, "the terms from %v leave a gap after %v", latest[0], known.Last())
		}
		f.terms.Store(new(known.Then(latest...)))
		f.told = max(f.told, latest.Last().First)
	}
}

// decodeAfter returns a batch's records after a revision, once the node has the terms that they begin.
func (c *Client) decodeAfter(ctx context.Context, decode func(tuple.Revision) ([]change.Record, error), after tuple.Revision) ([]change.Record, error) {
	records, err := decode(after)
	if err == nil {
		err = c.learnTermsOf(ctx, records)
	}
	if err != nil {
		return nil, err
	}
	return records, nil
}

// learnTermsOf takes the terms that records begin. Each lists the one before it too, which shows if the reader has skipped any.
func (c *Client) learnTermsOf(ctx context.Context, records []change.Record) error {
	for i := range records {
		terms := records[i].Terms
		if len(terms) > 1 && terms[0].First > c.Terms().Last().First {
			if _, err := c.Checkpoint(ctx); err != nil { // That has them all.
				return err
			}
		}
		if len(terms) > 0 {
			c.following.learnTerms(c.clusterName(), terms)
		}
	}
	return nil
}
