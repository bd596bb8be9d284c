package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/wire"
)

// Restore loads a verified backup into a cluster that has no schema yet or, to resume, has had it begun.
//
// The backup's schema is written last, because `self - banned` would allow everyone until the bans were there.
func (im *Importer) Restore(ctx context.Context, dir string) (Totals, error) {
	text, err := os.ReadFile(filepath.Join(dir, schemaFile))
	if err != nil {
		return Totals{}, err
	}
	final, err := schema.Compile(string(text))
	if err != nil {
		return Totals{}, fmt.Errorf("the backup's schema: %w", err)
	}
	file, err := os.Open(filepath.Join(dir, relationshipsFile))
	if err != nil {
		return Totals{}, err
	}
	defer file.Close()
	closed := withoutPermissions(final)
	if err := im.replaceSchema(ctx, "", closed, im.Resume, final.Text); err != nil {
		return Totals{}, err
	}
	return im.importThen(ctx, []File{{Name: file.Name(), Reader: file}}, func() error {
		return im.replaceSchema(ctx, closed, final.Text, true, final.Text)
	})
}

// replaceSchema writes a schema in place of an expected one. If it may resume, it also accepts that schema or the last.
func (im *Importer) replaceSchema(ctx context.Context, expected, next string, resume bool, last string) error {
	return plain(retry(ctx, im.Nodes, 0, func(node grpc.ClientConnInterface) error {
		client := v1.NewSchemaServiceClient(node)
		reply, err := client.ReadSchema(ctx, &v1.ReadSchemaRequest{})
		switch current := reply.GetSchemaText(); {
		case err != nil && status.Code(err) != codes.NotFound:
			return err
		case current == expected:
			resume = true // The write may take effect even if it fails.
			_, err := client.WriteSchema(wire.Restoring(ctx), &v1.WriteSchemaRequest{Schema: next})
			return err
		case resume && (current == next || current == last):
			return nil
		default:
			return errors.New("the cluster already has a schema; restore into a new cluster, or pass --resume to finish a restore of this backup")
		}
	}))
}

// withoutPermissions returns a schema that admits the same relationships, and whose permissions hold for nobody.
func withoutPermissions(s *schema.Schema) string {
	var text strings.Builder
	text.WriteString("use expiration\n\n// pemba restore has not finished. Until it has, no permission holds.\n")
	for _, c := range s.Caveats {
		var parameters []string
		for _, p := range c.Parameters {
			parameters = append(parameters, p.Name+" "+p.Type.String())
		}
		fmt.Fprintf(&text, "caveat %s(%s) {\n%s\n}\n", c.Name, strings.Join(parameters, ", "), c.Compiled)
	}
	for _, d := range s.Definitions {
		fmt.Fprintf(&text, "definition %s {\n", d.Name)
		for _, r := range d.Relations {
			if r.Expr != nil {
				fmt.Fprintf(&text, "\tpermission %s = nil\n", r.Name)
				continue
			}
			var forms []string
			for _, a := range r.Allowed {
				forms = append(forms, a.String())
			}
			fmt.Fprintf(&text, "\trelation %s: %s\n", r.Name, strings.Join(forms, " | "))
		}
		text.WriteString("}\n")
	}
	return text.String()
}
