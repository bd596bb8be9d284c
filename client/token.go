package client

import (
	"cmp"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/token"
)

const (
	// A history begins at each restore, cold start and change of leader. Newer keeps the latest, and the recent if they fit.
	latestHistories, recentHistories = 5, 24
	// roomChars is what programs are told to leave for a token.
	roomChars = 1024
)

// Token names a snapshot. Store it as it is, beside the content whose permissions it covers.
type Token string

func (t Token) parts() []string {
	if t == "" {
		return nil
	}
	return strings.Split(string(t), token.Separator)
}

func joined(parts []string) Token { return Token(strings.Join(parts, token.Separator)) }

// Join returns a token that stands for the newer of two. A node judges each, so it suits tokens from anywhere.
func Join(a, b Token) Token {
	if a == "" {
		return b
	}
	parts := a.parts()
	for _, part := range b.parts() {
		if !slices.Contains(parts, part) {
			parts = append(parts, part)
		}
	}
	return joined(parts)
}

// Newer returns the later of two tokens, and suits keeping the newest of many. It believes what they say, so
// use Join for one that may have been altered.
//
// Tokens from either side of a restore, a cold start or a change of leader have no order, and nor has one that it
// cannot read. It joins those, and keeps the last of each history, for up to 24 that reach furthest. So that a lost
// write stays refused, it also keeps the last from before each restore, and each cold start that fits in 1,024 characters.
func Newer(a, b Token) Token {
	var unread []string
	var read []part
	for _, text := range Join(a, b).parts() {
		if claim, err := token.Read(text); err != nil {
			unread = append(unread, text)
		} else {
			read = append(read, part{text: text, Claim: claim})
		}
	}
	kept := lastOfEachHistory(read)
	for {
		var texts []string
		least := 0
		for i, p := range kept {
			if texts = append(texts, p.text); p.worth <= kept[least].worth {
				least = i
			}
		}
		whole := joined(append(texts, unread...))
		if len(whole) <= roomChars || len(kept) <= recentHistories || kept[least].worth == endsCluster {
			return whole
		}
		kept = slices.Delete(kept, least, least+1)
	}
}

// part is one of joined tokens.
type part struct {
	text string
	token.Claim
	worth worth
}

// worth ranks the reasons to keep a part. A restore loses the end of a cluster's log, and old disks that of an epoch.
// So if any of its tokens is then refused, its last is.
type worth int

const (
	recent worth = iota
	endsEpoch
	latest
	endsCluster
)

// lastOfEachHistory returns those that are worth keeping, furthest first.
func lastOfEachHistory(parts []part) (kept []part) {
	slices.SortStableFunc(parts, func(x, y part) int { return cmp.Compare(y.Revision, x.Revision) })
	for _, p := range parts {
		switch {
		case slices.ContainsFunc(kept, func(later part) bool { return p.Name == later.Name }):
			continue
		case !slices.ContainsFunc(kept, func(later part) bool { return p.SameIssuer(later.Claim) }):
			p.worth = endsCluster
		case len(kept) < latestHistories:
			p.worth = latest
		case !slices.ContainsFunc(kept, func(later part) bool { return p.LikelySameEpoch(later.Claim) }):
			p.worth = endsEpoch
		case len(kept) < recentHistories:
			p.worth = recent
		default:
			continue
		}
		kept = append(kept, p)
	}
	return kept
}
