// Package watching holds the messages and the service of watched checks.
// scripts/generate-proto.sh makes its other files from proto/pemba/v1.
package watching

import "time"

// MaxSilence is how long a client may trust its answers after a checkpoint.
const MaxSilence = 5 * time.Second
