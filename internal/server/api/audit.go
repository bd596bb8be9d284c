package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/audit"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/server/api/proved"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/replica"
)

// auditService is the service of package trail.
type auditService struct {
	*snapshots
	Keys  *auth.Keyring
	Meter *meter.Meter
	trail *audit.Trail
}

// selecting returns the handler of a call that selects a part of the trail.
func selecting(answer func(*auditCall) error) func(*auditService, grpc.ServerStream) error {
	return func(s *auditService, stream grpc.ServerStream) error {
		c := &auditCall{auditService: s, stream: stream, ctx: stream.Context()}
		if err := c.open(); err != nil {
			return err
		}
		return answer(c)
	}
}

type auditCall struct {
	*auditService
	stream    grpc.ServerStream
	ctx       context.Context
	request   trail.Request
	selection audit.Selection
	present   proved.Snapshot
	head      *replica.Snapshot
}

func (c *auditCall) open() (err error) {
	if c.request, err = receiveJSON[trail.Request](c.stream.Context(), c.stream.RecvMsg); err != nil {
		return err
	}
	r, s := &c.request, &c.selection
	s.Author, s.Since, s.Until, s.AcceptTimes = r.Key, timeOf(r.Since), timeOf(r.Until), r.AcceptTimes
	f := &s.Filter
	f.ResourceType, f.ResourceID, f.Relation = splitPattern(r.Object)
	f.SubjectType, f.SubjectID, f.SubjectRelation = splitPattern(r.Subject)
	f.HasSubjectRelation = f.SubjectRelation != ""
	_, err = callerOf(c.ctx).require(c.permittedTo)
	if err := cmp.Or(err, invalid(f.Validate()), checkPattern(r.Object), checkPattern(r.Subject)); err != nil {
		return err
	}
	if (s.Since != 0 || s.Until != 0) && !s.AcceptTimes {
		if err := c.checkClocks(c.ctx); err != nil {
			return err
		}
	}
	if c.present, err = c.proved.Latest(c.ctx); err != nil {
		return err
	}
	c.head = c.present.Timeless()
	s.Hides = c.hides
	if s.First, s.FirstInherited, err = c.place(r.First); err != nil {
		return err
	}
	if s.Last, s.LastInherited, err = c.place(r.Last); err != nil {
		return err
	}
	tokensReversed := r.Last != "" && token.RevisionOf(token.Newest(r.Last)) < token.RevisionOf(token.Newest(r.First))
	timesReversed := s.Until != 0 && s.Until < s.Since
	if tokensReversed || timesReversed {
		return invalidf("the range ends before it begins")
	}
	return nil
}

// place returns the revision of a token, if there is one: in this cluster's log, or else in what it has inherited.
func (c *auditCall) place(text string) (own, inherited tuple.Revision, _ error) {
	if text == "" {
		return 0, 0, nil
	}
	own, err := c.revisionOf(c.ctx, &v1.ZedToken{Token: text})
	if errors.Is(err, token.ErrBeforeRestore) {
		return 0, token.RevisionOf(token.Newest(text)), nil
	}
	return own, 0, err
}

func timeOf(t time.Time) tuple.Time {
	if t.IsZero() {
		return 0
	}
	return tuple.Expiry(t)
}

func splitPattern(text string) (objectType, id, relation string) {
	object, relation, _ := strings.Cut(text, "#")
	objectType, id, _ = strings.Cut(object, ":")
	return objectType, id, relation
}

// checkPattern refuses an empty part, such as an unset variable leaves, which would select more than was meant.
func checkPattern(text string) error {
	if strings.IndexAny(text, ":#") == 0 || strings.HasSuffix(text, ":") || strings.HasSuffix(text, "#") || strings.Contains(text, ":#") {
		return invalidf("%.200q has an empty part; expected TYPE, TYPE:ID, or either with #RELATION", text)
	}
	return nil
}

func (c *auditCall) permittedTo(key *auth.Key) error {
	if c.request.Apply && !key.May(auth.Write) {
		return key.Require(auth.Write)
	}
	return key.RequireType(c.selection.Filter.ResourceType)
}

// hides reports whether a deletion's filter names anything that the key could not name itself. One with no resource type
// is judged as it bears on the selected type.
func (c *auditCall) hides(f tuple.Filter) bool {
	switch key := callerOf(c.ctx).lastKey(); {
	case !key.Limited():
		return false
	case f.ResourceType == "":
		f.ResourceType = c.selection.Filter.ResourceType
		return checkFilter(c.ctx, c.head.Schema, f) != nil
	default:
		return !key.Covers(f.ResourceType) || key.Reach(c.head.Schema).CheckSubject(f.SubjectType, f.SubjectRelation) != nil
	}
}

func (c *auditCall) list() error {
	matched := false
	err := c.trail.List(c.ctx, c.head, c.selection, func(found audit.Change) error {
		entry, err := c.entryOf(&found.Record)
		entry.Token = cmp.Or(found.InheritedAt, entry.Token)
		if found.Gap {
			entry.Kind = trail.Gap
		} else if found.Kind != change.Schema {
			matched = true
		}
		switch {
		case err != nil:
			return err
		case found.Difference != nil:
			return c.sendEdits(entry, found.Difference.Edits)
		}
		entry.EditsUnknown = entry.Kind == trail.Schema
		return c.send(entry, found.Updates, nil)
	})
	if err != nil || matched {
		return err
	}
	return c.checkUnmatched()
}

// checkUnmatched refuses a selection that has matched no relationship, if it could match none under the newest schema.
// The search comes first, since the trail also holds the changes of relations that have been dropped.
func (c *auditCall) checkUnmatched() error {
	return checkFilter(c.ctx, c.head.Schema, c.selection.Filter)
}

func (c *auditCall) entryOf(r *change.Record) (trail.Entry, error) {
	entry := trail.Entry{Kind: trail.Write, Time: r.Time.UTC(), TimeInDoubt: r.Latest != 0, Key: r.Author}
	if r.Revision != 0 {
		entry.Token = c.token(r.Revision).GetToken()
	}
	switch {
	case r.Kind == change.Schema:
		entry.Kind = trail.Schema
	case r.Kind == change.Import:
		entry.Kind = trail.Import
	case r.Filter != nil:
		entry.Kind = trail.Delete
	}
	for _, f := range c.selection.FiltersOf(r) {
		entry.Filter = strings.TrimSpace(entry.Filter + " " + f.String())
	}
	if len(r.Metadata) == 0 {
		return entry, nil
	}
	fields, err := tuple.DecodeContext(string(r.Metadata))
	if err == nil {
		entry.Metadata, err = json.Marshal(fields.AsMap())
	}
	return entry, err
}

func (c *auditCall) undo() error {
	if c.request.First == "" && c.selection.Since == 0 {
		return invalidf("an undo needs the token of a write, or a time to begin at")
	}
	metadata, err := undoMetadata(c.request)
	if err := cmp.Or(err, c.awaitEnd()); err != nil {
		return err
	}
	if _, err := c.present.Rows(); err != nil {
		return err
	}
	undo, err := c.trail.Prepare(c.ctx, c.head, c.selection, metadata)
	if err == nil && !undo.Matched() {
		err = c.checkUnmatched()
	}
	if err != nil {
		return err
	}
	for _, r := range undo.Schemas {
		entry, _ := c.entryOf(&r) // Only metadata can fail.
		if err := c.send(entry, nil, nil); err != nil {
			return err
		}
	}
	preview, err := undo.Preview(c.ctx, c.head)
	if err != nil {
		return err
	}
	pinned := trail.Entry{Kind: trail.Undo}
	ended := c.selection.Last != 0 || (c.selection.Until != 0 && c.selection.Until < c.head.Time)
	if undo.First != 0 && (!ended || c.request.Slides) {
		pinned.First, pinned.Last = c.token(undo.First).GetToken(), c.token(undo.Last).GetToken()
	}
	if !c.request.InParts {
		if err := c.requireWhole(undo, preview); err != nil {
			return cmp.Or(c.sendUndoing(pinned, preview), err)
		}
	}
	if !c.request.Apply {
		return c.sendUndoing(pinned, preview)
	}
	if pinned.First != "" && len(preview.Updates) > 0 {
		unambiguous, err := undo.Unambiguous(c.ctx, c.head, c.request.Slides)
		if err != nil {
			return err
		}
		if !unambiguous {
			return cmp.Or(c.sendUndoing(pinned, preview), error(fault.New(codes.FailedPrecondition, "",
				"nothing was undone: the period may now have other changes than when you looked, such as a new revocation. "+
					"To undo exactly those that are listed here, give the tokens %s %s in place of the times", pinned.First, pinned.Last)))
		}
	}
	var written tuple.Revision
	defer func() {
		if written != 0 {
			c.setWrittenAt(c.ctx, written)
		}
	}()
	return undo.Apply(c.ctx, preview, audit.Allowed{Parts: c.request.InParts, Skips: c.request.AllowSkips}, func(done audit.Undoing) error {
		written = max(written, done.Revision)
		return c.sendUndoing(trail.Entry{Kind: trail.Undo}, done)
	})
}

// nearEnd is how far ahead of the log a period may end, and be waited for. The log's time trails by up to an idle tick.
const nearEnd = time.Second

// awaitEnd refuses a period that ends at a fixed time in the future. Once that had passed, the same command would be
// applied with no tokens, to more changes than it has now.
func (c *auditCall) awaitEnd() (err error) {
	s := &c.selection
	for err == nil && s.Last == 0 && !c.request.Slides && s.Until >= c.head.Time {
		if s.Until.UTC().Sub(c.head.Time.UTC()) > nearEnd {
			return fault.New(codes.FailedPrecondition, "", "nothing was undone: the period has not ended, so it may yet take in a new revocation. "+
				"The cluster's time is %s. Give an earlier --until, or none", c.head.Time.UTC().Format(time.RFC3339))
		}
		c.head, err = c.Replica.Await(c.ctx, c.head.Revision+1)
	}
	return err
}

// requireWhole refuses a part of a change that may not be safe without the rest.
func (c *auditCall) requireWhole(undo *audit.Undo, preview audit.Undoing) error {
	rest, err := undo.FindRest(c.ctx, preview.Updates)
	if err != nil || rest == 0 {
		return err
	}
	return fault.New(codes.FailedPrecondition, "", "nothing was undone: the selection has only a part of a change, and a grant might be left without its ban. "+
		"More of that change is at %s. Select all of it, with every round of a deletion, or allow a part with --in-parts", c.token(rest).GetToken())
}

// undoMetadata returns the metadata of an undo's writes, which is its selection.
func undoMetadata(selected trail.Request) ([]byte, error) {
	selected.Slides, selected.Apply, selected.InParts, selected.AllowSkips = false, false, false, false
	text, _ := json.Marshal(map[string]any{audit.MetadataField: selected}) // It was JSON before.
	var fields structpb.Struct
	if err := fields.UnmarshalJSON(text); err != nil {
		return nil, err
	}
	return metadataOf(&fields)
}

func (c *auditCall) sendUndoing(entry trail.Entry, u audit.Undoing) error {
	if u.Revision != 0 {
		entry.Token = c.token(u.Revision).GetToken()
	}
	if len(u.Updates)+len(u.Skipped) == 0 {
		return nil
	}
	return c.send(entry, u.Updates, u.Skipped)
}

// send sends an entry, in as many messages as its relationships need.
func (c *auditCall) send(head trail.Entry, updates []tuple.Update, skipped []audit.Skip) error {
	for first := true; first || len(updates)+len(skipped) > 0; first = false {
		entry, sizeBytes := head, 0
		for ; len(updates) > 0 && sizeBytes < shortMessageBytes; updates = updates[1:] {
			if sizeBytes += replyBytes(updates[0].Tuple); updates[0].Delete {
				entry.Deleted = append(entry.Deleted, updates[0].Key.String())
			} else {
				entry.Touched = append(entry.Touched, updates[0].Tuple.String())
			}
		}
		for ; len(skipped) > 0 && sizeBytes < shortMessageBytes; skipped = skipped[1:] {
			skip := trail.Skip{Relationship: skipped[0].String(), Reason: c.reasonFor(skipped[0])}
			entry.Skipped, sizeBytes = append(entry.Skipped, skip), sizeBytes+len(skip.Relationship)+len(skip.Reason)
		}
		message, err := loading.Encode(entry)
		if err == nil {
			err = c.stream.SendMsg(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendEdits sends an entry with the edits that its key may see, in as many messages as their lines need.
func (c *auditCall) sendEdits(head trail.Entry, edits []trail.Edit) (err error) {
	key := callerOf(c.ctx).lastKey()
	edits = slices.DeleteFunc(edits, func(e trail.Edit) bool { return !key.SeesDeclaration(e.Name) })
	for first := true; err == nil && (first || len(edits) > 0); first = false {
		entry := head
		for sizeBytes := 0; len(edits) > 0 && sizeBytes < shortMessageBytes; {
			edit, count := &edits[0], 0
			for sizeBytes += len(edit.Name); count < len(edit.Lines) && (count == 0 || sizeBytes < shortMessageBytes); count++ {
				sizeBytes += len(edit.Lines[count])
			}
			entry.Edits = append(entry.Edits, trail.Edit{Name: edit.Name, Lines: edit.Lines[:count]})
			if edit.Lines = edit.Lines[count:]; len(edit.Lines) == 0 {
				edits = edits[1:]
			}
		}
		err = c.send(entry, nil, nil)
	}
	return err
}

func (c *auditCall) reasonFor(skip audit.Skip) string {
	switch {
	case skip.Unfit != nil:
		return skip.Unfit.Error()
	case skip.Related:
		return "goes with a relationship that was changed by " + c.token(skip.Superseded).GetToken()
	case skip.Superseded != 0:
		return "superseded by " + c.token(skip.Superseded).GetToken()
	default:
		return "superseded"
	}
}
