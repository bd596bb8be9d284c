package library

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"quillhouse.example/pemba/client"
)

// Document is a line of a list.
type Document struct {
	ID, Title string
	Edited    time.Time
}

// Query asks for a page of the documents that a user may view, newest first.
type Query struct {
	User string
	// Token is the user's newest.
	Token client.Token
	// Words, unless it is empty, is a search of the titles.
	Words string
	// After is the last document of the page before, or zero.
	After Document
	Size  int
}

// maxCandidates bounds the rows of one query, which all go to one filter.
const maxCandidates = 1000

// List returns a page. One that is short is the last.
func (l Library) List(ctx context.Context, q Query) (page []Document, _ error) {
	viewable := client.Resources{Type: "document", Permission: "view", Subject: client.Object{Type: "user", ID: q.User}, Token: q.Token}
	cover, err := l.Pemba.Cover(ctx, viewable, "parent")
	if err != nil {
		return nil, err
	}
	viewable.Token = cover.Token
	for count := min(q.Size, maxCandidates); len(page) < q.Size; count = min(2*count, maxCandidates) {
		candidates, err := l.candidates(ctx, cover, q, count)
		if err != nil {
			return nil, err
		}
		visible, err := l.filter(ctx, viewable, candidates)
		if err != nil {
			return nil, err
		}
		page = append(page, visible[:min(len(visible), q.Size-len(page))]...)
		if len(candidates) < count {
			break
		}
		q.After = candidates[count-1]
	}
	return page, nil
}

// filter has the last word, since a document's folder may have changed in PostgreSQL and not yet in Pemba.
func (l Library) filter(ctx context.Context, viewable client.Resources, candidates []Document) ([]Document, error) {
	var ids []string
	for _, d := range candidates {
		ids = append(ids, d.ID)
	}
	allowed, err := l.Pemba.Filter(ctx, viewable, ids)
	return slices.DeleteFunc(slices.Clone(candidates), func(d Document) bool { return !slices.Contains(allowed.IDs, d.ID) }), err
}

// Each OFFSET 0 keeps PostgreSQL from going down the whole table by time, which is slow for a user whose documents are old.
const (
	afterTheLastPage = `(@id = '' OR (edited, id) < (@edited, @id))`
	wanted           = `id <> ALL(@except) AND (@words = '' OR words @@ websearch_to_tsquery('english', @words)) AND ` + afterTheLastPage

	// amongTheNewest is quick, and fills the page of a user who sees a fair share of the recent documents.
	// Without the coalesce, PostgreSQL would first estimate the size of each folder.
	amongTheNewest = `SELECT id, edited FROM (SELECT * FROM documents WHERE ` + afterTheLastPage + ` ORDER BY edited DESC, id DESC LIMIT 10000) newest
		WHERE coalesce(folder = ANY(@folders) OR id = ANY(@ids), false) AND ` + wanted

	// byFolder first fills a page from the user's most recently edited folders. Nothing older than that page can be on
	// the real one, so most other folders need not be opened.
	byFolder = `WITH mine AS MATERIALIZED (SELECT * FROM folders WHERE id = ANY(@folders)),
		floor AS MATERIALIZED (SELECT coalesce((SELECT edited FROM (
			SELECT edited FROM documents WHERE ` + wanted + ` AND folder = ANY(ARRAY(SELECT id FROM mine ORDER BY newest DESC LIMIT 200)) OFFSET 0
		) few ORDER BY edited DESC OFFSET @count::int - 1 LIMIT 1), '-infinity'))
		SELECT id, edited FROM documents WHERE ` + wanted + ` AND id = ANY(@ids) UNION ALL
		SELECT id, edited FROM documents WHERE ` + wanted + ` AND id <> ALL(@ids)
			AND folder = ANY(ARRAY(SELECT id FROM mine WHERE newest >= (TABLE floor))) AND edited >= (TABLE floor) OFFSET 0`

	// byWord leaves PostgreSQL to choose between the user's folders and the titles that have the words.
	byWord = `SELECT id, edited FROM documents WHERE ` + wanted + ` AND (folder = ANY(@folders) OR id = ANY(@ids)) OFFSET 0`

	newestOf = `SELECT id, title, page.edited FROM (SELECT * FROM (%s) found ORDER BY edited DESC, id DESC LIMIT @count::int) page
		JOIN documents USING (id) ORDER BY page.edited DESC, id DESC`
)

// candidates returns the next so many documents in a cover. PostgreSQL cannot tell whether a user's documents are recent,
// and so which plan suits. This tries the one whose cost is bounded first.
func (l Library) candidates(ctx context.Context, cover client.Cover, q Query, count int) (found []Document, err error) {
	arguments := pgx.NamedArgs{
		"folders": array(cover.Through[client.Through{Relation: "parent", ObjectType: "folder"}]),
		"ids":     array(cover.IDs), "except": array(cover.ExceptIDs),
		"words": q.Words, "edited": q.After.Edited, "id": q.After.ID, "count": count,
	}
	thorough := byFolder
	if q.Words != "" {
		thorough = byWord
	}
	for _, plan := range []string{amongTheNewest, thorough} {
		// A prepared statement would search an array from its start for each row. Planned with its arguments, it hashes it.
		rows, _ := l.DB.Query(ctx, fmt.Sprintf(newestOf, plan), pgx.QueryExecModeCacheDescribe, arguments) // The rows have its error.
		if found, err = pgx.CollectRows(rows, pgx.RowToStructByPos[Document]); err != nil || len(found) == count {
			break
		}
	}
	return found, err
}

// array keeps an empty list from being sent as NULL, with which <> ALL holds for no row.
func array(ids []string) []string { return append([]string{}, ids...) }
