package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// writeBytes is how much of a response gathers before it is written.
const writeBytes = 64 << 10

// lineEnd ends each message of a stream. Some proxies end a response cleanly when its node dies. So this is withheld
// until more follows, and a stream that is cut between two writes ends in a line that is not JSON.
const lineEnd = "}\n"

// A proxy may drop part of a write too, and so cut between lines. Only a stream that succeeded has lastLineEnd on its
// last line, or emptyHeader if it has no line. The mark is white space, since a closing line would be taken
// for a result, and a strict reader would refuse a further field. The other lines have moreLineEnd, so that a
// saved stream shows that it must end in the mark.
const (
	moreLineEnd = "\t" + lineEnd
	lastLineEnd = " " + lineEnd
	emptyHeader = "Pemba-Empty"
)

// exchange stands between grpc-gateway and one request's body and response. It bounds what the client
// may send and how long it may stall. It also holds back the flush that follows each streamed message
// until the next one is not ready, so that a long stream is not one system call a row.
type exchange struct {
	http.ResponseWriter
	control *http.ResponseController
	body    io.Reader
	// bodyErr ended the body. It is given again, since a reader that has only peeked drops it.
	bodyErr error
	cfg     *Config
	ctx     context.Context
	// method is the full name of the call, once that is known.
	method string

	// grant is nil for a health check. refusal is set if the request did not fit it.
	grant   *budget.Grant
	refusal error
	// message is the grant's share for the message that is being read, which has promisedBytes in all if that is known.
	// It includes decodedBytes, once the decoder has measured that.
	message                     budget.Part
	decodedBytes, promisedBytes int

	// messageBytes counts what was read since the last whole message.
	messageBytes int64
	sentBytes    int
	unflushed    bool
	unwritten    []byte
	// withheldBytes of a stream are sent only with what follows them, or at its end.
	withheldBytes int
	// wantsToken is set for a proxy, which reads only the bodies of watches.
	wantsToken bool
	// succeeded is set once the last call has streamed all its replies.
	succeeded bool
}

type exchangeKey struct{}

func exchangeOf(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// noteReply keeps the newest token of the replies in checkstream.NewestHeader.
func (x *exchange) noteReply(method string, reply any) {
	if x.wantsToken {
		x.noteToken(wire.TokenFieldOf(method).In(reply))
	}
}

func (x *exchange) noteToken(text string) {
	if token.RevisionOf(text) > token.RevisionOf(x.Header().Get(checkstream.NewestHeader)) {
		x.Header().Set(checkstream.NewestHeader, text)
	}
}

// open charges for the call, and waits if there is no room for it.
func (x *exchange) open(grant *budget.Grant, r *http.Request) {
	x.grant, x.message.Grant = grant, grant
	sizeBytes := budget.CallBytes
	for name, values := range r.Header {
		for _, value := range values {
			sizeBytes += 2 * (len(name) + len(value))
		}
	}
	var wait budget.Wait
	if wait, x.refusal = grant.Begin(sizeBytes, budget.StreamBytes); x.refusal == nil {
		x.refusal = wait.Run(x.ctx)
	}
	// Taking it all at once keeps several large bodies from each holding a part and waiting for the rest.
	if r.ContentLength <= x.cfg.MaxMessageBytes {
		x.promisedBytes = int(r.ContentLength)
	}
}

// nextMessage hands over the charge for the message that has been read.
func (x *exchange) nextMessage() (last budget.Part) {
	last, x.message = x.message, budget.Part{Grant: x.grant}
	x.messageBytes, x.decodedBytes, x.promisedBytes = 0, 0, 0
	return last
}

func (x *exchange) charge() error {
	if x.refusal == nil {
		x.refusal = x.message.Resize(x.ctx, budget.Copies*max(x.promisedBytes, int(x.messageBytes))+x.decodedBytes)
	}
	return x.refusal
}

func (x *exchange) checkSize(messageBytes int64) error {
	if messageBytes > x.cfg.MaxMessageBytes {
		return fmt.Errorf("a message is larger than the limit of %d bytes", x.cfg.MaxMessageBytes)
	}
	return nil
}

// discardBody reads past a refused message, since many clients look at no response until they have sent it all.
func (x *exchange) discardBody() {
	_ = x.control.SetReadDeadline(time.Now().Add(budget.Patience))
	_, _ = io.CopyN(io.Discard, x.body, x.cfg.MaxMessageBytes) // The refusal stands however that ends.
}

func (x *exchange) Read(p []byte) (int, error) {
	if err := x.charge(); err != nil {
		return 0, err
	}
	if err := cmp.Or(x.checkSize(x.messageBytes), x.bodyErr); err != nil {
		return 0, err
	}
	// Deadlines fail only where the transport has none. One left set would end a long response.
	_ = x.control.SetReadDeadline(time.Now().Add(budget.Patience))
	n, err := x.body.Read(p)
	if x.bodyErr = err; err == nil || errors.Is(err, io.EOF) {
		_ = x.control.SetReadDeadline(time.Time{})
	}
	if status.Code(err) == codes.Unavailable { // The port had no room for the body as it arrived.
		x.refusal = err
	}
	x.messageBytes += int64(n)
	if err := x.charge(); err != nil {
		return 0, err
	}
	return n, err
}

func (x *exchange) Write(p []byte) (int, error) {
	if open, followsLine := bytes.CutSuffix(x.unwritten, []byte(lineEnd)); followsLine && x.withheldBytes > 0 && len(p) > 0 {
		x.unwritten = append(open, moreLineEnd...)
	}
	if x.unwritten = append(x.unwritten, p...); len(x.unwritten) < writeBytes {
		return len(p), nil
	}
	return len(p), x.drain()
}

// await runs a write, and ends it if the client has abandoned the response.
func (x *exchange) await(write func() error) error {
	ctx, written := context.WithCancel(x.ctx)
	defer written()
	began, grant, sentBytes := time.Now(), x.grant, x.sentBytes
	defer time.AfterFunc(budget.Patience, func() {
		for !grant.Abandoned(sentBytes, time.Since(began)) && pause.For(ctx, time.Second) {
			continue
		}
		if ctx.Err() == nil {
			_ = x.control.SetWriteDeadline(began)
		}
	}).Stop()
	return write()
}

// drain writes in pieces, so that a client which reads a long message steadily is not taken for silent.
func (x *exchange) drain() error {
	end := max(0, len(x.unwritten)-x.withheldBytes)
	for piece := range slices.Chunk(x.unwritten[:end], 2*writeBytes) {
		err := x.await(func() error {
			n, err := x.ResponseWriter.Write(piece)
			x.sentBytes += n
			return err
		})
		if err != nil {
			x.unwritten = nil
			return err
		}
	}
	withheld := x.unwritten[end:]
	if cap(x.unwritten) > 2*writeBytes {
		x.unwritten = nil // Only the message that needed it was charged for it.
	}
	x.unwritten = append(x.unwritten[:0], withheld...)
	return nil
}

// finish writes the rest of the response.
func (x *exchange) finish() {
	if x.succeeded && x.withheldBytes > 0 {
		if open, hasLine := bytes.CutSuffix(x.unwritten, []byte(lineEnd)); hasLine {
			x.unwritten = append(open, lastLineEnd...)
		} else {
			x.Header().Set(emptyHeader, "true")
		}
	}
	x.withheldBytes = 0
	_ = x.drain() // Nobody is left to tell.
}

// Flush only notes that there is something to flush.
func (x *exchange) Flush() { x.unflushed = true }

// pause sends what has been written, before a wait for more.
func (x *exchange) pause() error {
	if !x.unflushed {
		return nil
	}
	x.unflushed = false
	return errors.Join(x.drain(), x.await(x.control.Flush))
}

// replyCost is what a reply holds until it is written: as a message, encoded, and as JSON twice over.
func replyCost(m any) int {
	if sized, ok := m.(interface{ SizeVT() int }); ok {
		return 2 * budget.Copies * sized.SizeVT()
	}
	return 0
}

// chargeReply pays for a call's only reply, which takes the place of what its handler held. A large one is measured
// more closely than by replyCost, which is twice too much for long ids and too little for escapes.
func (x *exchange) chargeReply(m any) error {
	const largeBytes, copies, escapeBytes = 1 << 20, 8, 20
	r, generated := m.(reply)
	if !generated || r.SizeVT() < largeBytes {
		return x.grant.Take(budget.Excess(replyCost(m)))
	}
	sizeBytes := copies * r.SizeVT()
	if err := x.grant.Cover(sizeBytes); err != nil {
		return err
	}
	wire, err := r.MarshalVT()
	if err != nil {
		return err
	}
	for _, c := range wire {
		if mayBeEscaped(c) {
			sizeBytes += escapeBytes
		}
	}
	return x.grant.Cover(sizeBytes + budget.ValueBytes(wire, r.ProtoReflect().Descriptor()))
}

// requestBody leads a request's decoder to its exchange.
type requestBody struct {
	io.ReadCloser
	exchange *exchange
}

// withoutBOM drops the byte order mark that some editors put at the start of a JSON file.
func withoutBOM(body io.Reader) io.Reader {
	const mark = "\ufeff"
	buffered := bufio.NewReaderSize(body, len(mark))
	start, err := buffered.Peek(len(mark))
	if err == nil && string(start) == mark {
		_, _ = buffered.Discard(len(mark)) // They are buffered.
	}
	return buffered
}
