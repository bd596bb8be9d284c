package router_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/net/dns/dnsmessage"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// everyName has the addresses that this process's resolver gives for any name, with a life of an hour.
var everyName atomic.Pointer[[]netip.Addr]

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asker, answerer := net.Pipe()
		go answerQuestion(answerer)
		return asker, nil
	}}
}

func answerQuestion(conn net.Conn) {
	defer conn.Close()
	var message dnsmessage.Message
	framed := make([]byte, 1500)
	size, err := conn.Read(framed)
	if err != nil || message.Unpack(framed[2:size]) != nil {
		return
	}
	message.Response, message.Authoritative = true, true
	if q, addrs := message.Questions[0], everyName.Load(); q.Type == dnsmessage.TypeA && addrs != nil {
		for _, addr := range *addrs {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 3600}, Body: &dnsmessage.AResource{A: addr.As4()},
			})
		}
	}
	answer := must.Get(message.Pack())
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

// pointNameAt has a listener lead to a node until stop is called.
func pointNameAt(t *testing.T, listener net.Listener, node *testcluster.Process) (stop func()) {
	everyName.Store(&[]netip.Addr{addressOf(listener)})
	ctx, cancel := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		context.AfterFunc(ctx, func() { _ = from.Close() })
		_, _ = io.Copy(to, from)
	}
	var running sync.WaitGroup
	running.Go(func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := node.Dial(ctx, node.API); err == nil {
				running.Go(func() { pass(in, out) })
				running.Go(func() { pass(out, in) })
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func addressOf(listener net.Listener) netip.Addr {
	return netip.MustParseAddrPort(listener.Addr().String()).Addr()
}

// twoAddresses returns listeners with one port, and a group whose endpoint is a name with that port.
func twoAddresses(t *testing.T) (first, second net.Listener, _ *addresses) {
	first = must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = first.Close() })
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Skip("there is no second loopback address: ", err)
	}
	t.Cleanup(func() { _ = second.Close() })
	config := router.Config{Endpoints: []string{"pemba.test:" + port}, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithNoProxy()}}
	return first, second, &addresses{T: t, group: must.Get(router.NewGroup(config))}
}

// The first address takes connections, and never answers.
func TestARouterTriesTheSecondAddressOfANameWhoseFirstIsFrozen(t *testing.T) {
	first, second, a := twoAddresses(t)
	pointNameAt(t, second, named(testcluster.Start(t, testcluster.Options{Loopback: true}), "live"))
	everyName.Store(&[]netip.Addr{addressOf(first), addressOf(second)})
	r := a.open()
	a.expect(r, "definition live")
	expectSchemaOverHTTP(t.Context(), t, r)
}

func TestARouterFollowsAnEndpointsNameToAnotherAddress(t *testing.T) {
	first, second, a := twoAddresses(t)
	node := named(testcluster.Start(t, testcluster.Options{Loopback: true}), "live")
	stopFirst := pointNameAt(t, first, node)
	r := a.open()
	awaitAnswers := func() {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			_, err := v1.NewSchemaServiceClient(r).ReadSchema(t.Context(), &v1.ReadSchemaRequest{})
			if err == nil {
				expectSchemaOverHTTP(t.Context(), t, r)
				return
			}
			if time.Now().After(deadline) {
				t.Fatal(err)
			}
		}
	}
	awaitAnswers()
	pointNameAt(t, second, node)
	stopFirst()
	awaitAnswers()
}
