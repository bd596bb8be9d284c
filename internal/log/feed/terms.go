package feed

import (
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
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
		invariants.Assert(len(known) == 0 || latest[0].First <= known.Last().First, "the terms from %v leave a gap after %v", latest[0], known.Last())
		f.terms.Store(new(known.Then(latest...)))
		f.told = max(f.told, latest.Last().First)
	}
}

// decodeAfter returns a batch's records after a revision, once the node has the terms that they begin.
func (c *Client) decodeAfter(b relay.Batch, after tuple.Revision) ([]change.Record, error) {
	records, err := b.DecodeAfter(after)
	c.learnTermsOf(records)
	return records, err
}

func (c *Client) learnTermsOf(records []change.Record) {
	for i := range records {
		if terms := records[i].Terms; len(terms) > 0 {
			c.following.learnTerms(c.clusterName(), terms)
		}
	}
}
