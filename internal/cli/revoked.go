package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/cluster/revocation"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/console"
)

const confirmInterval = time.Second

func newConfirmRevokedCommand() *cobra.Command {
	var (
		client  clientFlags
		state   revocation.Confirmation
		keyFile string
		timeout time.Duration
	)
	cmd := &cobra.Command{
		Use:   "confirm-revoked NAME",
		Short: "Wait until a key that you have removed can change nothing more",
		Long: "Remove the key from every node's key file, and then run this with a read-write key. It succeeds once no node accepts\n" +
			"a key of that name, and no write that was sent with one can still be saved. That takes about a minute.\n" +
			"If you have replaced the key's secret or its issuer's signing keys, or narrowed its access,\n" +
			"give the new key file with --keep.",
		Example: "  pemba confirm-revoked frontend --endpoint localhost:50051 --key KEY",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if state.Key, err = revokedKey(args[0], keyFile); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), timeout, fmt.Errorf("the --timeout of %v has passed", timeout))
			defer cancel()
			if state, err = confirmRevocation(ctx, &client, state, cmd.ErrOrStderr()); err != nil {
				return err
			}
			revoked := fmt.Sprintf("a key named %q", args[0])
			if keyFile != "" {
				revoked += " that " + keyFile + " does not give"
			}
			fmt.Fprintf(cmd.OutOrStdout(), "No node accepts %s, and no write that was sent with one can still be saved.\nThe keys that remain are named: %s.\n",
				revoked, strings.Join(state.Remaining, ", "))
			return nil
		},
	}
	client.register(cmd)
	cmd.Flags().StringVar(&keyFile, "keep", "", "key `FILE` whose lines for NAME the nodes may go on accepting")
	cmd.Flags().StringSliceVar(&state.Stopped, "stopped", nil, "`NODES` that are not running, and will start only with the new keys")
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long to wait before failing")
	return cmd
}

// revokedKey stands for the keys of a name, but for those that a key file gives, if there is one.
func revokedKey(name, keyFile string) (revocation.Key, error) {
	key := revocation.Key{Name: name}
	if keyFile == "" {
		return key, nil
	}
	kept, err := auth.NewKeyring("", keyFile)
	if err != nil {
		return key, err
	}
	if key.Kept, key.Rivals, err = kept.WrittenTerms(name, []byte(revocation.Purpose)); err != nil {
		return key, fmt.Errorf("the nodes' signing keys cannot be compared without the files that %s names for its issuers; "+
			"copy those here, or run this beside a node: %w", keyFile, err)
	}
	if len(key.Kept) == 0 {
		return key, fmt.Errorf("%s gives no key named %q: correct the name, or leave out --keep if no such key is to remain", keyFile, name)
	}
	return key, nil
}

// confirmRevocation has a node advance a confirmation until it is complete, and says what it waits for whenever that changes.
func confirmRevocation(ctx context.Context, client *clientFlags, state revocation.Confirmation, progress io.Writer) (revocation.Confirmation, error) {
	key, began := state.Key, time.Now()
	for told := []string(nil); ; told = state.Waiting {
		key.Age = time.Since(began)
		state.Key = key
		request, _ := json.Marshal(state) // It holds only strings and numbers.
		answer, err := callConsole(ctx, client, http.MethodPost, console.RevocationPath, request)
		if state = (revocation.Confirmation{}); err == nil {
			err = json.Unmarshal(answer, &state)
		}
		if err == nil && state.DroppedBy != 0 && len(state.Waiting) == 0 {
			return state, nil
		}
		for _, obstacle := range state.Waiting {
			if !slices.Contains(told, obstacle) {
				fmt.Fprintf(progress, "Waiting: %s.\n", obstacle)
			}
		}
		if err != nil || !pause.For(ctx, confirmInterval) {
			return state, fmt.Errorf("the revocation is not confirmed: %w", cmp.Or(context.Cause(ctx), err))
		}
	}
}
