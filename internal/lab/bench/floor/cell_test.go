package floor

import (
	"bufio"
	"net"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestAReplyWaitsForItsRequestsAndHoldsUpNoOther(t *testing.T) {
	peer, server := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer peer.Close()
	go func() { _ = Echo(t.Context(), server, peer.Addr().String()) }()
	client := must.Get(net.Dial("tcp", server.Addr().String()))
	defer client.Close()
	asking, plain := header{size: callBytes, replySize: callReplyBytes, requests: 3, due: 1}, header{size: callBytes, replySize: callReplyBytes, due: 2}
	must.Get(client.Write(appendFrame(nil, asking)))
	link := must.Get(peer.Accept())
	defer link.Close()
	requests, replies := bufio.NewReader(link), bufio.NewReader(client)
	for range asking.requests {
		must.Get(client.Write(appendFrame(nil, plain)))
		if got := must.Get(readFrame(replies)); got.due != plain.due {
			t.Fatalf("%+v came before all its requests were answered", got)
		}
		request := must.Get(readFrame(requests))
		must.Get(link.Write(appendFrame(nil, header{size: request.replySize, replySize: request.replySize})))
	}
	if got := must.Get(readFrame(replies)); got.due != asking.due {
		t.Errorf("the last reply is %+v", got)
	}
}
