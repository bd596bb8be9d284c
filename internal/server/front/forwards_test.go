package front

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPortThatForwardsSendsItsRepliesBeforeItReadsMoreCalls(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		const readTime = time.Second
		server, calls := newEchoServer(), make(chan *Call, 3)
		server.config.Forwards, server.loop.maxWorkers = true, 1
		server.RegisterInline(echoMethod, func(call *Call, _ string) bool {
			calls <- call
			time.Sleep(readTime)
			return true
		})
		connect := d.servePeers(t, server)
		caller, other := connect(), connect()
		ask := func(p *peer, stream uint32) {
			p.open(stream, echoMethod)
			p.say(stream, "", true)
			synctest.Wait()
		}
		ask(caller, 1)
		time.Sleep(2 * readTime)

		ask(other, 1) // While the loop reads this, the caller gets both a reply to send and a call to read.
		(<-calls).Reply(nil)
		ask(caller, 3)
		caller.expect(readTime*3/2, "grpc-status: 0")
		time.Sleep(2 * readTime)
		(<-calls).Reply(nil)
		(<-calls).Reply(nil)
	})
}

func TestAPortThatForwardsSendsTheLastReplyOfAReadWithoutATick(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		server, calls := newEchoServer(), make(chan *Call, 2)
		server.config.Forwards, server.loop.ticker = true, ticker{on: true, since: time.Now().Add(time.Hour)}
		server.RegisterInline(echoMethod, func(call *Call, _ string) bool {
			calls <- call
			return true
		})
		caller := d.servePeers(t, server)()
		ask := func(streams ...uint32) {
			time.Sleep(10*tick + tick/2) // So that no tick comes between the calls.
			for _, stream := range streams {
				caller.open(stream, echoMethod)
				caller.say(stream, "", true)
			}
		}
		ask(1) // A connection that has yet to show a key is read in small parts.
		earlier := <-calls
		ask(3, 5)
		first, last := <-calls, <-calls
		synctest.Wait()
		c := first.conn
		first.Reply(nil)
		synctest.Wait()
		c.mu.Lock()
		if len(c.pending) == 0 {
			t.Error("the first reply did not wait for the second")
		}
		c.mu.Unlock()
		last.Reply(nil)
		caller.expect(tick/4, "grpc-status: 0", "grpc-status: 0")
		earlier.Reply(nil)
		caller.expect(tick/4, "grpc-status: 0")
	})
}
