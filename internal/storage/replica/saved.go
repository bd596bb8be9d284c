package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// A copy of what a peer has saved is one stream. The receiver sends a savedRequest, and the sender frames of its bytes.
// A sender that has nothing to offer closes the stream.
const savedService = "replica.saved/"

const (
	// mostSavedSources is how many peers are asked. Where so many have nothing, the others are unlikely to.
	mostSavedSources = 4
	// savedFrameBytes take either end a fraction of a millisecond, and are the most that a paced link is charged for at once.
	savedFrameBytes = 32 << 10
)

// SavedWish says what a node that wants a peer's saved file could use.
type SavedWish struct {
	// Format is the beginning of the files that it reads.
	Format string
	// MaxBytes is the memory that it has for the content, and LeastObjects the fewest for which a copy is worth its time.
	MaxBytes, LeastObjects int
}

type savedRequest struct {
	SavedWish
	recipient
}

// ShareSaved lets other nodes copy the saved file that has a name. It is sent as slots are.
func (r *Replica) ShareSaved(name string, write func(context.Context, SavedWish, io.Writer) error) {
	r.config.Endpoint.HandleStream(savedService+name, func(ctx context.Context, stream *mesh.Stream) {
		var request savedRequest
		err := stream.RecvValue(&request)
		if err == nil {
			ctx = r.upkeepFor(ctx, request.recipient)
			out := bufio.NewWriterSize(frameWriter(r.frameSender(ctx, stream, request.recipient, func() bool { return true })), savedFrameBytes)
			if err = write(ctx, request.SavedWish, out); err == nil {
				err = out.Flush()
			}
		}
		if err != nil {
			r.logger.Debug("a saved file was not sent to another node", "name", name, "cause", err)
		}
	})
}

// CopySaved gives read what one peer after another writes for ShareSaved, this region's first, until it succeeds.
func (r *Replica) CopySaved(ctx context.Context, name string, wish SavedWish, read func(io.Reader) error) error {
	routes, failure := r.Routes(), errors.New("no other node could have it")
	if routes.Placement == nil {
		return failure
	}
	peers := routes.others()
	near := peers[:len(slices.DeleteFunc(slices.Clone(peers), func(m *placement.Member) bool { return m.Region != routes.Self.Region }))]
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	for _, peer := range peers[:min(len(peers), mostSavedSources)] {
		err := r.withStream(ctx, peer, savedService+name, func(stream *mesh.Stream) error {
			if err := stream.SendValue(savedRequest{wish, r.asRecipient(ctx)}); err != nil {
				return err
			}
			return read(&frameReader{stream: stream})
		})
		if err == nil {
			return nil
		}
		failure = fmt.Errorf("%s: %w", peer.Name, err)
	}
	return failure
}

// frameWriter is an io.Writer that sends frames.
type frameWriter func([]byte) error

func (send frameWriter) Write(p []byte) (int, error) {
	for frame := range slices.Chunk(p, savedFrameBytes) {
		if err := send(frame); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// frameReader is an io.Reader of a stream's frames. Only the content says where they end, so the stream's end is an error.
type frameReader struct {
	stream *mesh.Stream
	// rest is the end of frame.
	frame, rest []byte
}

func (r *frameReader) Read(p []byte) (n int, err error) {
	for len(r.rest) == 0 && err == nil {
		stalled := closeIfStalled(r.stream)
		r.frame, err = r.stream.RecvInto(r.frame)
		r.rest = r.frame
		stalled.Stop()
	}
	if errors.Is(err, io.EOF) {
		err = errors.New("it has none to send, or has stopped sending")
	}
	n = copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, err
}
