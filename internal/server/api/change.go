package api

import (
	"cmp"
	"context"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/grants"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/replica"
)

// maxChangeParts bounds a change's replacements and deleted objects together, and also its required permissions.
const maxChangeParts = 100

// Each deleted object makes room for maxGuardsEach more preconditions, which must be guards as in write.Change.
const maxGuardsEach = 1000

// Change writes, replaces relations and deletes objects in one commit, provided that some permissions hold.
func (s *writeService) Change(ctx context.Context, req *changing.ChangeRequest) (*changing.ChangeResponse, error) {
	if err := checkChangeSize(req); err != nil {
		return nil, err
	}
	c := new(write.Change)
	if err := s.fillWrite(ctx, &c.Request, req, maxPreconditions+maxGuardsEach*len(req.GetDeleteObjects())); err != nil {
		return nil, err
	}
	for i, r := range req.GetReplace() {
		if err := s.addReplacement(c, r); err != nil {
			return nil, inItem("replace", i, err)
		}
	}
	for i, object := range req.GetDeleteObjects() {
		if err := addDeletedObject(c, wire.ObjectOf(object)); err != nil {
			return nil, inItem("delete_objects", i, err)
		}
	}
	if err := checkPreconditionsToRead(c); err != nil {
		return nil, err
	}
	if err := s.addRequired(ctx, c, req.GetRequiredPermissions()); err != nil {
		return nil, err
	}
	c.Admit = admitDeletedObjects(ctx, c.Admit, req.GetDeleteObjects())
	changed, err := s.writer.Change(ctx, c)
	if err != nil {
		return nil, err
	}
	callerOf(ctx).isRepeat = changed.IsRepeat
	return &changing.ChangeResponse{WrittenAt: s.token(changed.Revision)}, nil
}

// updatesIn counts the new subjects of replacements too.
func updatesIn(req *changing.ChangeRequest) int {
	updates := len(req.GetUpdates())
	for _, r := range req.GetReplace() {
		updates += len(r.GetSubjects())
	}
	return updates
}

func checkChangeSize(req *changing.ChangeRequest) error {
	updates := updatesIn(req)
	switch parts, required := len(req.GetReplace())+len(req.GetDeleteObjects()), len(req.GetRequiredPermissions()); {
	case updates > maxUpdates:
		return exceeds("TOO_MANY_UPDATES_IN_REQUEST", "the number of updates and new subjects", updates, maxUpdates, "update_count", "maximum_updates_allowed")
	case parts > maxChangeParts:
		return exceeds("TOO_MANY_UPDATES_IN_REQUEST", "the number of replacements and deleted objects", parts, maxChangeParts, "update_count", "maximum_updates_allowed")
	case required > maxChangeParts:
		return exceeds("TOO_MANY_PRECONDITIONS_IN_REQUEST", "the number of required permissions", required, maxChangeParts, "precondition_count", "maximum_preconditions_allowed")
	}
	return nil
}

func checkPreconditionsToRead(c *write.Change) error {
	count := 0
	for _, p := range c.Preconditions {
		if _, isGuard := c.Guarded(p); !isGuard {
			count++
		}
	}
	if count > maxPreconditions {
		return tooManyPreconditions(count, maxPreconditions)
	}
	return nil
}

// permitChange refuses a change that has a part which its key could not make alone.
func permitChange(key *auth.Key, req *changing.ChangeRequest) error {
	if len(req.GetReplace())+len(req.GetDeleteObjects()) > 0 && !key.May(auth.Delete) {
		return key.Require(auth.Delete)
	}
	if len(req.GetRequiredPermissions()) > 0 && !key.May(auth.Check) {
		return key.Require(auth.Check)
	}
	return cmp.Or(permitWrite(key, req), requireTypes(key, req.GetReplace(), resourceType),
		requireTypes(key, req.GetDeleteObjects(), (*v1.ObjectReference).GetObjectType), requireTypes(key, req.GetRequiredPermissions(), resourceType))
}

// addClear refuses a filter that an earlier part of the change contradicts.
func addClear(c *write.Change, f tuple.Filter) error {
	if i := slices.IndexFunc(c.Updates, func(u tuple.Update) bool { return f.Matches(u.Key) }); i >= 0 {
		return invalidf("another part of the request names %s, which this one would remove; leave out one of them", c.Updates[i].Key)
	}
	if slices.Contains(c.Clears, f) {
		return invalidf("the request has it twice; send it once")
	}
	c.Clears = append(c.Clears, f)
	return nil
}

func (s *writeService) addReplacement(c *write.Change, r *changing.Replacement) error {
	resource := wire.ObjectOf(r.GetResource())
	if err := cmp.Or(resource.Validate(), tuple.ValidateRelation("relation", r.GetRelation())); err != nil {
		return invalid(err)
	}
	if err := addClear(c, tuple.Filter{ResourceType: resource.Type, ResourceID: resource.ID, Relation: r.GetRelation()}); err != nil {
		return err
	}
	for i, subject := range r.GetSubjects() {
		t, err := s.tupleOf(&v1.Relationship{
			Resource: r.GetResource(), Relation: r.GetRelation(), Subject: &v1.SubjectReference{Object: subject.GetObject(), OptionalRelation: subject.GetOptionalRelation()},
			OptionalCaveat: subject.GetOptionalCaveat(), OptionalExpiresAt: subject.GetOptionalExpiresAt(),
		})
		if err != nil {
			return inItem("subjects", i, err)
		}
		c.Updates = append(c.Updates, tuple.Update{Tuple: t})
	}
	return nil
}

func addDeletedObject(c *write.Change, o tuple.Object) error {
	return cmp.Or(invalid(o.Validate()),
		addClear(c, tuple.Filter{ResourceType: o.Type, ResourceID: o.ID}), addClear(c, tuple.Filter{SubjectType: o.Type, SubjectID: o.ID}))
}

// admitDeletedObjects also refuses a key that lacks a type whose relationships could name one of the objects. Deleting
// only the others would leave the object with some of its access.
func admitDeletedObjects(ctx context.Context, admit write.Admit, objects []*v1.ObjectReference) write.Admit {
	deleted := map[string]bool{}
	for _, o := range objects {
		deleted[o.GetObjectType()] = true
	}
	namesOne := func(r *schema.Relation) bool {
		return slices.ContainsFunc(r.Allowed, func(a schema.Allowed) bool { return deleted[a.Type] })
	}
	return func(in *schema.Schema) error {
		key := callerOf(ctx).lastKey()
		isLacked := func(d *schema.Definition) bool {
			return !key.Covers(d.Name) && slices.ContainsFunc(d.Relations, namesOne)
		}
		if in != nil && len(objects) > 0 && slices.ContainsFunc(in.Definitions, isLacked) {
			return fault.New(codes.PermissionDenied, "", "the key %q lacks a type whose relationships can name a deleted object; "+
				"use a key that has those types, or delete by filters", key.Name)
		}
		return admit(in)
	}
}

func (s *writeService) addRequired(ctx context.Context, c *write.Change, items []*v1.CheckBulkPermissionsRequestItem) error {
	if len(items) == 0 {
		return nil
	}
	requests := make([]check.Request, len(items))
	for i, item := range items {
		r, err := checkOf(item)
		if err != nil {
			return inItem("required_permissions", i, err)
		}
		arguments, err := tuple.EncodeContext(item.GetContext())
		if err = cmp.Or(invalid(err), refuseWildcard(&r)); err != nil {
			return inItem("required_permissions", i, err)
		}
		r.Client = callerOf(ctx).keyName
		requests[i], c.Required = r, append(c.Required, tuple.Tuple{Key: keyOf(r.Resource, r.Permission, r.Subject), Payload: tuple.Payload{Context: arguments}})
	}
	c.Require = func(at *replica.Snapshot) ([]tuple.Filter, tuple.Time, error) {
		var grounds grants.Grounds
		err := s.requireAll(ctx, at, requests)
		for i := 0; err == nil && i < len(requests); i++ {
			err = grounds.Add(ctx, s.Replica, s.Checker, at, requests[i])
		}
		return grounds.Filters, grounds.Until, err
	}
	return nil
}

// requireAll fails unless every check allows.
func (s *writeService) requireAll(ctx context.Context, at *replica.Snapshot, requests []check.Request) error {
	outcomes, err := s.checkInReach(ctx, at, requests)
	for i := range outcomes {
		outcomes[i].Err = cmp.Or(at.Schema.CheckIDs(requests[i].Resource.ID, requests[i].Subject.ID), outcomes[i].Err)
	}
	if c := callerOf(ctx); c.logsDecisions() {
		c.required, c.readAt = outcomes, s.token(at.Revision)
	}
	for i, o := range outcomes {
		r := &requests[i]
		if o.Err != nil {
			return conceal(callerOf(ctx).lastKey(), v1.PermissionsService_CheckPermission_FullMethodName, inItem("required_permissions", i, o.Err))
		}
		if o.Answer != check.Yes {
			required, answer := keyOf(r.Resource, r.Permission, r.Subject).String(), permissionshipOf(o.Answer).String()
			return fault.New(codes.FailedPrecondition, "WRITE_OR_DELETE_PRECONDITION_FAILURE",
				"unable to satisfy write precondition: the check of %s gives %s", required, answer).
				With("required_permission", required).With("permissionship", answer)
		}
	}
	return err
}
