package router

import (
	"time"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// repliesAtOnce is how many replies share each lock, and overlap the cache misses of their checks.
const repliesAtOnce = 64

// answer is a reply, and the check that it is for. That is nil if the check has left the link.
type answer struct {
	reply checkstream.Reply
	check *Check
}

// takeReplies settles the checks that a message answers, as far as it parses.
func (l *link) takeReplies(replies []byte, now time.Time) error {
	err := checkstream.ReadReplies(replies, func(reply *checkstream.Reply) {
		l.answers = append(l.answers, answer{reply: *reply})
		if len(l.answers) == repliesAtOnce {
			l.settleAnswers(now)
		}
	})
	l.settleAnswers(now)
	return err
}

// settleAnswers empties l.answers. Callers go on adding checks to the link from other cores, so every lock,
// counter and check that it touches is likely to be a cache miss.
func (l *link) settleAnswers(now time.Time) {
	if len(l.answers) == 0 {
		return
	}
	var found int32
	l.mu.Lock()
	for i := range l.answers {
		if k := l.pending.answered(l.answers[i].reply.ID); k != nil {
			l.answers[i].check = k
			found++
			prefetch.Whole(k)
		}
	}
	l.mu.Unlock()
	l.held.Add(-found)
	l.node.noteAnswers(l.answers, now)
	for i := range l.answers {
		if a := &l.answers[i]; a.check != nil {
			l.node.router.settle(a.check, l.node, &a.reply)
		}
	}
	clear(l.answers)
	l.answers = l.answers[:0]
}
