package api

import (
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/tuple"
)

// WrittenAtTrailer carries the token of an import, whose response has no field for one.
const WrittenAtTrailer = "pemba-written-at"

// ImportBulkRelationships creates all the relationships of a stream, or none.
func (s *Server) ImportBulkRelationships(stream grpc.ClientStreamingServer[v1.ImportBulkRelationshipsRequest, v1.ImportBulkRelationshipsResponse]) error {
	received := 0
	count, rev, err := s.Importer.Import(stream.Context(), func() ([]tuple.Tuple, error) {
		batch, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		tuples := make([]tuple.Tuple, len(batch.GetRelationships()))
		for i, relationship := range batch.GetRelationships() {
			if tuples[i], err = tupleOf(relationship); err != nil {
				return nil, inItem("relationships", received+i, err)
			}
		}
		received += len(tuples)
		return tuples, nil
	})
	if err != nil {
		return err
	}
	stream.SetTrailer(metadata.Pairs(WrittenAtTrailer, s.token(rev).GetToken()))
	return stream.SendAndClose(&v1.ImportBulkRelationshipsResponse{NumLoaded: count})
}
