package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/server/console"
)

const (
	statusTimeout  = 15 * time.Second
	maxStatusBytes = 16 << 20
)

func newStatusCommand() *cobra.Command {
	var (
		client  clientFlags
		asJSON  bool
		canStop string
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show a cluster's regions, leader and nodes, and what is wrong",
		Long: "Shows a cluster as one of its nodes sees it. The exit code is 1 if anything is wrong.\n" +
			"The same, with live charts, is at the node's address in a browser: give the key as the password.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := fetchStatus(cmd.Context(), &client)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("can-stop") {
				return printCanStop(cmd.OutOrStdout(), report, canStop)
			}
			if asJSON {
				encoder := json.NewEncoder(cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(report)
			} else {
				err = report.Print(cmd.OutOrStdout())
			}
			if err == nil && len(report.Problems) > 0 {
				return fmt.Errorf("problems found: %d", len(report.Problems))
			}
			return err
		},
	}
	client.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().StringVar(&canStop, "can-stop", "", "only say whether this `VOTER` is safe to stop now, with exit code 0 if so")
	cmd.MarkFlagsMutuallyExclusive("json", "can-stop")
	return cmd
}

func printCanStop(out io.Writer, report *status.Report, name string) error {
	switch v := report.Voter(name); {
	case v == nil:
		return fmt.Errorf("the log has no voter named %q; `pemba status` lists them", name)
	case !v.SafeToStop && v.IfStopped == "":
		return fmt.Errorf("%s runs a version that cannot judge this: ask a node that has been upgraded", report.SeenFrom)
	case !v.SafeToStop:
		return fmt.Errorf("%s is not safe to stop now, since %s", name, v.IfStopped)
	}
	_, err := fmt.Fprintf(out, "%s is safe to stop now.\n", name)
	return err
}

func fetchStatus(ctx context.Context, client *clientFlags) (*status.Report, error) {
	body, err := callConsole(ctx, client, http.MethodGet, console.StatusPath, nil)
	if err != nil {
		return nil, err
	}
	var report status.Report
	return &report, json.Unmarshal(body, &report)
}

// callConsole returns the body of a node's answer to an operator's request over HTTP.
func callConsole(ctx context.Context, client *clientFlags, method, path string, content []byte) ([]byte, error) {
	key, err := client.secret()
	if err != nil {
		return nil, err
	}
	transport, scheme := &http.Transport{DisableKeepAlives: true}, "http://"
	if client.usesTLS(client.endpoint) {
		if transport.TLSClientConfig, err = client.tlsConfig(); err != nil {
			return nil, err
		}
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+client.endpoint+path, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+key)
	response, err := (&http.Client{Transport: transport, Timeout: statusTimeout}).Do(request)
	if !client.usesTLS(client.endpoint) && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
		return nil, fmt.Errorf("%w. %s", err, tlsAdvice)
	}
	if err != nil {
		return nil, fmt.Errorf("no node answers at %s (see --endpoint and --tls-ca): %w", client.endpoint, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s: %s", client.endpoint, response.Status, bytes.TrimSpace(body))
	}
	return body, nil
}
