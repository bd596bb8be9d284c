package openfga

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// WriteSchema gives a cluster the store's schema, unless it has that already. It replaces no other.
func (s *Store) WriteSchema(ctx context.Context, conn grpc.ClientConnInterface) error {
	isEmpty, err := s.CheckCluster(ctx, conn)
	if isEmpty {
		_, err = v1.NewSchemaServiceClient(conn).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: s.Schema})
	}
	return err
}

// CheckCluster refuses a cluster that has another schema than the store's, and reports whether it has none.
func (s *Store) CheckCluster(ctx context.Context, conn grpc.ClientConnInterface) (isEmpty bool, _ error) {
	current, err := v1.NewSchemaServiceClient(conn).ReadSchema(ctx, &v1.ReadSchemaRequest{})
	if status.Code(err) == codes.NotFound {
		return true, nil
	}
	if err == nil && current.GetSchemaText() != s.Schema {
		err = errors.New("the cluster has another schema; to replace it, first write the one that `pemba validate` prints for this file")
	}
	return false, err
}

// Rows returns the relationships as a file to import.
func (s *Store) Rows() io.ReadSeeker {
	var text []byte
	for _, t := range s.Tuples {
		text = fmt.Appendln(text, t)
	}
	return bytes.NewReader(text)
}
