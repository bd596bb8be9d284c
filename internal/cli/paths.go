package cli

import (
	"cmp"
	"os"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/config"
)

// pathPlaceholder matches the words by which a command's help names a path.
var pathPlaceholder = regexp.MustCompile(`\b(DIR|FILE|PROGRAM|RECORD)S?\b`)

// takesBucket annotates a command whose argument may be in a bucket.
const takesBucket = "takes a bucket"

// checkPaths runs before every command. It knows a path by the command's own help, so a new one is checked too.
func checkPaths(cmd *cobra.Command, args []string) error {
	err := config.CheckPath("$"+profilesVariable, os.Getenv(profilesVariable))
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); !pathPlaceholder.MatchString(placeholder) {
			return
		}
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			err = cmp.Or(err, config.CheckPath("--"+flag.Name, value))
		}
	})
	if pathPlaceholder.MatchString(cmd.Use) {
		for _, arg := range args {
			if _, takes := cmd.Annotations[takesBucket]; !takes || !bucket.IsURL(arg) {
				err = cmp.Or(err, config.CheckPath(cmd.CommandPath(), arg))
			}
		}
	}
	return err
}
