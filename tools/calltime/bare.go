package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// repliesHeader tells the bare server how many messages to send, and the size of each.
const repliesHeader = "bare-replies"

func repliesLike(o outcome) string { return fmt.Sprint(o.messages, o.sizeBytes/max(o.messages, 1)) }

// eachReply stops at the first error.
func eachReply(header string, send func([]byte) error) error {
	var count, sizeBytes int
	_, err := fmt.Sscan(header, &count, &sizeBytes)
	reply := append(bytes.Repeat([]byte{' '}, sizeBytes), '\n')
	for ; err == nil && count > 0; count-- {
		err = send(reply)
	}
	return err
}

// serveBare answers every call on grpc-go and net/http, until either fails. It reads the request, and does nothing with it.
func serveBare(a addresses) error {
	listener, err := net.Listen("tcp", a.grpc)
	if err != nil {
		return err
	}
	failed := make(chan error, 1)
	go func() {
		failed <- grpc.NewServer(grpc.ForceServerCodecV2(verbatim{}), grpc.UnknownServiceHandler(answerGRPC)).Serve(listener)
	}()
	go func() { failed <- http.ListenAndServe(a.http, http.HandlerFunc(answerHTTP)) }()
	return <-failed
}

func answerGRPC(_ any, stream grpc.ServerStream) error {
	if err := stream.RecvMsg(new([]byte)); err != nil {
		return err
	}
	header := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), repliesHeader), "")
	return eachReply(header, func(reply []byte) error { return stream.SendMsg(reply) })
}

func answerHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // The client sees any failure.
	_ = eachReply(r.Header.Get(repliesHeader), func(reply []byte) error {
		_, err := w.Write(reply)
		return err
	})
}
