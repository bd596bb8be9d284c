package api_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
)

func TestAClientThatLeavesWithoutItsRepliesHoldsNoRoom(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		p := cluster.Nodes[0]
		held := func() int { return p.Node.API.Budget.Usage().HeldBytes[budget.Writes] }
		conn := must.Get(p.Dial(t.Context(), ""))
		go io.Copy(io.Discard, conn) //nolint:errcheck // It ends with the connection.
		must.Get(io.WriteString(conn, http2.ClientPreface))
		framer := http2.NewFramer(conn, nil)
		must.Do(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})) // No reply has room.
		var block bytes.Buffer
		headers, message := hpack.NewEncoder(&block), must.Get(touchRequest(anaViews).MarshalVT())
		for id := uint32(1); id < 20; id += 2 {
			block.Reset()
			for _, field := range [][2]string{
				{":method", "POST"},
				{":scheme", "http"},
				{":path", v1.PermissionsService_WriteRelationships_FullMethodName},
				{":authority", "pemba"},
				{"content-type", "application/grpc"},
				{"authorization", "Bearer " + testcluster.Key},
			} {
				must.Do(headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			must.Do(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}))
			must.Do(framer.WriteData(id, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)))
			time.Sleep(10 * time.Millisecond)
		}
		if time.Sleep(time.Second); held() == 0 {
			t.Error("no reply is waiting")
		}
		must.Do(conn.Close())
		if time.Sleep(time.Second); held() != 0 {
			t.Errorf("writes still hold %d bytes", held())
		}
	})
}
