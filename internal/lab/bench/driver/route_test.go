package driver

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
)

// countingChannel counts the calls that are started on it.
type countingChannel struct {
	ended  bool
	starts int
}

func (c *countingChannel) Start(call, time.Duration) { c.starts++ }
func (c *countingChannel) Flush() bool               { return false }
func (c *countingChannel) Usable() bool              { return !c.ended }
func (c *countingChannel) Idle() bool                { return true }
func (c *countingChannel) Close()                    {}

// A node asks each client for a new connection every few minutes, and refuses nothing by that.
func TestANewEnemyCheckWaitsForAConnectionThatIsBeingReplaced(t *testing.T) {
	for _, test := range []struct {
		name string
		// channel and replacing are the line's state as the check comes due.
		channel   channel
		replacing bool
		// reached says whether the dial in progress succeeds.
		reached bool
		sent    bool
	}{
		{name: "just ended", channel: &countingChannel{ended: true}, reached: true, sent: true},
		{name: "being dialed", replacing: true, reached: true, sent: true},
		{name: "being dialed in vain", replacing: true},
		{name: "down", reached: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			settings := report.Settings{Rate: 1, Seconds: 10, Generators: 1}
			r := &run{Config: Config{Settings: settings}, meter: report.NewMeter(settings, []string{"here"}), items: 1}
			next, neighbours := &countingChannel{}, &countingChannel{}
			asked := &line{endpoint: r.endpoint(&target.Node{}), channel: test.channel, dialing: true, dialed: make(chan channel, 1)}
			asked.replacing.Store(test.replacing)
			lines := []*line{asked, {endpoint: r.endpoint(&target.Node{}), channel: neighbours}}
			s := &sender{run: r, random: r.random(0), lines: lines, byRegion: map[int][]*line{0: lines}, errands: make(chan errand, 1)}

			s.errands <- errand{call{class: history.Enemy}, asked.endpoint}
			s.runErrands(0)
			if test.reached {
				asked.dialed <- next
			} else {
				asked.replacing.Store(false)
			}
			s.tend(t.Context())

			failed := report.New(r.meter.Measurement(0), nil).Checks.Failed
			if (next.starts == 1) != test.sent || next.starts+int(failed) != 1 || neighbours.starts > 0 {
				t.Errorf("the check was sent %d times, failed %d times, and went %d times to another node", next.starts, failed, neighbours.starts)
			}
		})
	}
}
