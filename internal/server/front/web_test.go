package front

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/invariants"
)

// echoPage answers with the request's body, or abandons its response half way.
func echoPage(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if w.Header().Set("Asked", r.Method+" "+r.URL.Query().Get("q")); err != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	_, _ = w.Write(body)
	if string(body) == "abandon" {
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
}

func TestBothVersionsOfHTTPShareThePort(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		dial := d.serve(t, newEchoServer())
		for version := 1; version <= 2; version++ {
			transport := &http.Transport{Protocols: new(http.Protocols), DialContext: dial.http}
			transport.Protocols.SetHTTP1(version == 1)
			transport.Protocols.SetUnencryptedHTTP2(version == 2)
			defer transport.CloseIdleConnections()
			for _, sent := range []string{"", "page", strings.Repeat("x", 3*streamWindow), "abandon"} {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://server/?q=a%20b", strings.NewReader(sent))
				request.SetBasicAuth("", "key")
				request.Header.Set(RequestID, "r1")
				response, err := transport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				body, err := io.ReadAll(response.Body)
				if response.Body.Close(); response.ProtoMajor != version || response.StatusCode != http.StatusOK || string(body) != sent ||
					(err != nil) != (sent == "abandon") || response.Header.Get("Asked") != "PUT a b" || response.Header.Get(RequestID) != "r1" {
					t.Errorf("version %d, %d bytes: %v with %d bytes, %v", version, len(sent), response, len(body), err)
				}
			}
		}
	})
}

func TestAHandlersPanicIsCountedAndAbandonsItsResponse(t *testing.T) {
	s := &Server{config: Config{HTTP: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") })}}
	before := fault.Bugs()
	defer func() {
		cause, _ := recover().(error)
		if isFatal := !errors.Is(cause, http.ErrAbortHandler); isFatal != invariants.Enabled || fault.Bugs() != before+1 {
			t.Errorf("it was fatal: %v, and %d panics were counted", isFatal, fault.Bugs()-before)
		}
	}()
	s.handleWeb(nil, new(http.Request))
}

func TestAHangUpIsSeenBehindAnEmptyLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		conn, listener, ended := &greeted{Conn: server, socket: &socket{}}, newWebListener(), make(chan error, 1)
		web := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			conn.beginRequest()
			_, _ = io.ReadAll(r.Body)
			time.Sleep(time.Minute)
			ended <- r.Context().Err()
			panic(http.ErrAbortHandler)
		})}
		defer web.Close()
		go func() { _ = web.Serve(listener) }()
		listener.admit(conn)
		for _, text := range []string{"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}", "\n"} {
			_, _ = io.WriteString(client, text)
			time.Sleep(time.Second)
		}
		if client.Close(); <-ended == nil {
			t.Error("the request outlived its connection")
		}
	})
}
