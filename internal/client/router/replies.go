package router

import (
	"cmp"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// repliesAtOnce is how many replies share each lock.
const repliesAtOnce = 64

// answer is a reply, and the waiter that it is for. That has no receiver if the check has left the link.
type answer struct {
	waiter
	reply checkstream.Reply
	// check is nil unless it may be sent again, after a failure or to audition a slow node.
	check *Check
}

// succeeded reports whether a receiver is to be given the reply.
func (a *answer) succeeded() bool { return a.receiver != nil && a.reply.Outcome != checkstream.Failed }

// takeReplies settles the checks that a message answers, as far as it parses.
func (l *link) takeReplies(message checkstream.NodeMessage, now time.Time) error {
	var at string
	var moved error
	err := checkstream.ReadReplies(message.Replies, func(reply *checkstream.Reply) {
		if reply.Token != at && moved == nil {
			at, moved = reply.Token, l.newest.note(reply.Token)
		}
		if moved != nil { // The link ends, and its checks are sent again.
			return
		}
		l.answers = append(l.answers, answer{reply: *reply})
		if len(l.answers) == repliesAtOnce {
			l.settleAnswers(now)
		}
	})
	l.notePosition(l.node.router.routes.Load(), message.Read, at)
	l.settleAnswers(now)
	return cmp.Or(moved, err)
}

// settleAnswers empties l.answers.
func (l *link) settleAnswers(now time.Time) {
	if len(l.answers) == 0 {
		return
	}
	r := l.node.router
	l.findWaiters(now.Sub(*r.comparedAt.Load()) >= speedPeriod)
	l.node.noteAnswers(l.answers, now)
	waited := 0
	for i := range l.answers {
		a := &l.answers[i]
		if a.receiver == nil {
			continue
		}
		if a.sent < l.readBefore && !a.fullyConsistent {
			waited++
		}
		if a.reply.HasSlot {
			r.group.hints.put(a.hash, a.reply.Slot)
		}
		if a.succeeded() {
			a.receiver.Checked(&a.reply, nil)
		} else {
			r.refused(a.check, l.node, &a.reply)
		}
	}
	if l.level2 {
		r.turns.note(len(l.answers), waited, now)
	}
	clear(l.answers)
	l.answers = l.answers[:0]
}

// findWaiters takes the checks of l.answers off the link, and those that succeeded out of flight. Callers go on adding checks
// from other cores, so every lock and counter is likely to be a cache miss, and each is touched once.
func (l *link) findWaiters(mayAudition bool) {
	var found, ended int32
	l.mu.Lock()
	for i := range l.answers {
		a := &l.answers[i]
		if a.waiter = l.pending.answered(a.reply.ID); a.receiver == nil {
			continue
		}
		found++
		if a.succeeded() && a.counted {
			ended++
		}
		if mayAudition || !a.succeeded() {
			a.check = new(l.pending.checks[a.reply.ID])
		}
	}
	l.mu.Unlock()
	l.held.Add(-found)
	l.node.router.inFlight.Add(-ended)
}
