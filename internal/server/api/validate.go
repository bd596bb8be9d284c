package api

import (
	"cmp"
	"context"
	"errors"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/storage/replica"
)

var errByHead = errors.New("an item is refused by a snapshot that may be old")

// validateChecks is an authzen.Validate.
func (s *checkService) validateChecks(
	ctx context.Context, items []*v1.CheckBulkPermissionsRequestItem, tokens []string,
) (refusals []error, covering string, _ error) {
	if s.Replica.Cluster() == nil {
		return nil, "", errStarting
	}
	refusals = make([]error, len(items))
	var sound newestToken
	err := s.proved.Judge(ctx, func(at *replica.Snapshot) (byHead error) {
		clear(refusals)
		sound = newestToken{}
		for i, item := range items {
			r, err := checkOf(item)
			if err == nil {
				if err = cmp.Or(at.Schema.CheckIDs(r.Resource.ID, r.Subject.ID), s.judgeToken(at, tokens[i], &sound)); err != nil {
					byHead = errByHead
				}
			}
			if err != nil {
				refusals[i] = statusOf(err).Err()
			}
		}
		return byHead
	})
	if err != nil && !errors.Is(err, errByHead) {
		return nil, "", statusOf(err).Err()
	}
	return refusals, cmp.Or(sound.ofSpiceDB, sound.text), nil
}

// newestToken is the latest of some tokens that one snapshot holds. One of SpiceDB's asks for more than any other.
type newestToken struct {
	token.Stamp
	text, ofSpiceDB string
}

// judgeToken refuses a token of at_least_as_fresh unless a snapshot holds all its parts. It may be empty.
func (s *snapshots) judgeToken(at *replica.Snapshot, text string, newest *newestToken) error {
	switch {
	case text == "":
		return nil
	case !strings.Contains(text, token.Separator):
		return s.judgePart(at, text, newest)
	}
	err := checkJoined(text)
	for part := range strings.SplitSeq(text, token.Separator) {
		if err == nil {
			err = s.judgePart(at, part, newest)
		}
	}
	return err
}

func (s *snapshots) judgePart(at *replica.Snapshot, part string, newest *newestToken) error {
	switch stamp, err := at.Lineage.AtLeast(s.Replica.Cluster(), part); {
	case errors.Is(err, token.ErrSpiceDB):
		newest.ofSpiceDB = part
	case err != nil:
		return err
	case !s.proved.Holds(at, stamp):
		return token.ErrLost
	case stamp.Revision > newest.Revision:
		newest.Stamp, newest.text = stamp, part
	}
	return nil
}
