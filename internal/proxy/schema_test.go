package proxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestASchemasConditionIsPassedOn(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		client := w.proxy.Client(testcluster.Key)
		read := must.Get(client.ReadSchema(w.Context(), &v1.ReadSchemaRequest{}))
		ctx := metadata.AppendToOutgoingContext(w.Context(), wire.SchemaReadAtHeader, read.ReadAt.Token)
		must.Get(client.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: read.SchemaText + "\ndefinition first {}"}))
		const refusal = "has changed since it was read"
		if _, err := client.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: read.SchemaText}); err == nil || !strings.Contains(err.Error(), refusal) {
			w.Errorf("gRPC gives %v", err)
		}
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.proxy.Dial(ctx, addr) }}
		for _, name := range []string{"Pemba-Schema-Read-At", "Grpc-Metadata-Pemba-Schema-Read-At"} {
			request := must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, "http://pemba/v1/schema/write", strings.NewReader(`{"schema": "definition user {}"}`)))
			request.Header = http.Header{"Authorization": {"Bearer " + testcluster.Key}, name: {read.ReadAt.Token}}
			reply, err := transport.RoundTrip(request)
			must.Do(err)
			text := string(must.Get(io.ReadAll(reply.Body)))
			if must.Do(reply.Body.Close()); !strings.Contains(text, refusal) {
				w.Errorf("with %s, HTTP gives %d %s", name, reply.StatusCode, text)
			}
		}
	})
}

// writeAtTheLeastRate returns a conditional write of the schema through the proxy.
func writeAtTheLeastRate(w *world) func() error {
	w.saveKeys("deploy write-schema,rate=1 limited\n")
	time.Sleep(2 * time.Second)
	read := must.Get(w.client.ReadSchema(w.Context(), &v1.ReadSchemaRequest{}))
	ctx, limited := metadata.AppendToOutgoingContext(w.Context(), wire.SchemaReadAtHeader, read.ReadAt.Token), w.proxy.Client("limited")
	return func() error {
		_, err := limited.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: read.SchemaText})
		return err
	}
}

func TestAConditionalWriteOfTheSchemaFitsAnyRate(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		if err := writeAtTheLeastRate(w)(); err != nil {
			w.Errorf("the key's first call gave %v", err)
		}
	})
}

func TestTheRetryOfAConditionalWriteOfTheSchemaFitsAnyRate(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		write := writeAtTheLeastRate(w)
		err := write()
		if wait, told := fault.RetryAfter(err); told {
			time.Sleep(wait)
			err = write()
		}
		if err != nil {
			w.Error(err)
		}
	})
}

func TestAConditionalWriteOfTheSchemaSucceedsOverHTTP(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		read := must.Get(w.client.ReadSchema(w.Context(), &v1.ReadSchemaRequest{}))
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.proxy.Dial(ctx, addr) }}
		for range 2 { // The second is a retry.
			request := must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, "http://pemba/v1/schema/write", strings.NewReader(`{"schema": `+strconv.Quote(read.SchemaText+"\ndefinition robot {}")+`}`)))
			request.Header = http.Header{"Authorization": {"Bearer " + testcluster.Key}, "Pemba-Schema-Read-At": {read.ReadAt.Token}, "Idempotency-Key": {"k"}}
			reply, err := transport.RoundTrip(request)
			must.Do(err)
			text := must.Get(io.ReadAll(reply.Body))
			if must.Do(reply.Body.Close()); reply.StatusCode != http.StatusOK {
				w.Errorf("got %d %s", reply.StatusCode, text)
			}
		}
	})
}
