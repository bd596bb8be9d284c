package rawconn

import (
	"fmt"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestAWidenedWindowHasRoomAndStillDeliversOneByte(t *testing.T) {
	var least, usual, most int
	limits, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_rmem")
	if _, err := fmt.Sscan(string(limits), &least, &usual, &most); err != nil {
		t.Skip("the kernel does not say how far a buffer may grow")
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer sender.Close()
	receiver := Wrap(must.Get(listener.Accept()).(*net.TCPConn))
	defer receiver.Close()

	wantBytes := min(2<<20, most/2)
	if err := WidenWindow(receiver, wantBytes); err != nil {
		t.Fatal(err)
	}
	var roomBytes, mark int
	_ = receiver.(*rawConn).raw.Control(func(fd uintptr) { // It is open.
		roomBytes = must.Get(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF))
		mark = must.Get(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT))
	})
	if roomBytes < wantBytes || mark != 1 {
		t.Fatalf("there is room for %d bytes of %d, and a read waits for %d", roomBytes, wantBytes, mark)
	}
	must.Get(sender.Write([]byte{7}))
	if got := make([]byte, 8); must.Get(receiver.Read(got)) != 1 {
		t.Errorf("read %v", got)
	}
}
