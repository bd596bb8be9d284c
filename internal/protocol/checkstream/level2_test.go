package checkstream

import (
	"bytes"
	"maps"
	"reflect"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/tuple"
)

func FuzzLevel2RoundTripsAndSurvivesAnyBytes(f *testing.F) {
	f.Add([]byte{countedRepliesFollow, 0, 1, 7, hasMetadata, 200}, "name", uint64(1))
	f.Add([]byte{numberedDirectoryFollows, 0x80}, "", uint64(1<<63))
	f.Add([]byte{}, "a/b", uint64(0))
	f.Fuzz(func(t *testing.T, raw []byte, text string, number uint64) {
		if message, err := ReadNodeMessage(raw); err == nil {
			_ = ReadReplies(message.Replies, func(*Reply) {}) // It may refuse them, but must return.
		}

		directory := Directory{Cluster: text, Node: text, Placement: append([]byte{1}, raw...), Revision: tuple.Revision(number)}
		if got, err := ReadNodeMessage(directory.Message()); err != nil || !reflect.DeepEqual(got.Directory, &directory) {
			t.Errorf("the directory came back as %+v, %v", got.Directory, err)
		}

		failure := Reply{ID: number, Code: codes.NotFound, Message: text, Metadata: map[string]string{text: string(raw), "other": ""}}
		encoded := AppendReply(BeginReplies(nil, true), &failure)
		Acknowledge(encoded, uint16(number))
		busy := number%2 == 1
		if busy {
			MarkBusy(encoded)
		}
		var metadata map[string]string
		message, err := ReadNodeMessage(encoded)
		if err == nil {
			err = ReadReplies(message.Replies, func(r *Reply) { metadata = r.Metadata })
		}
		if err != nil || message.Read != uint16(number) || message.Busy != busy || !maps.Equal(metadata, failure.Metadata) {
			t.Errorf("the failure came back with %d, %q, %v", message.Read, metadata, err)
		}

		clock := Clock{Incarnation: "run", Millis: number}
		millis, queries, err := CutClock(string(append(AppendClock(nil, clock), raw...)))
		if err != nil || millis != number || !bytes.Equal([]byte(queries), raw) || ParseClock(clock.String()) != clock {
			t.Errorf("the clock came back as %d, %v", millis, err)
		}
	})
}
