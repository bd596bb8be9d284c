package console

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"quillhouse.example/pemba/internal/model/succession"
)

// PromotePath takes the POST of `pemba promote`. Each value of the query parameter ReplacesParameter is a cluster's ID.
const (
	PromotePath       = "/promote"
	ReplacesParameter = "replaces"
)

// promoteTimeout is within the time for which the command waits.
const promoteTimeout = 10 * time.Second

func (c Config) promote(w http.ResponseWriter, r *http.Request) {
	var named []succession.ID
	for _, text := range r.URL.Query()[ReplacesParameter] {
		id, err := succession.ParseID(text)
		if named = append(named, id); err == nil && len(named) >= succession.MaxReplaced {
			err = fmt.Errorf("a promotion can name at most %d clusters", succession.MaxReplaced-1)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), promoteTimeout)
	defer cancel()
	promoted, err := c.Promote(ctx, named)
	reportOutcome(w, fmt.Sprintf("The cluster is promoted, and its ID is %s. "+
		"Proxies and Go clients of the clusters that it replaces move to it once an endpoint leads there.", promoted.ID), err)
}
