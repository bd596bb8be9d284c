package wire

import (
	"context"
	"strconv"
	"time"
)

// WallClockHeader is the caller's time as it sent a call, in microseconds since 1970.
const WallClockHeader = "pemba-wall-clock"

// WallClock sends WallClockHeader. It is a credential, since gRPC asks for those only once it has a connection.
type WallClock func() time.Time

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (now WallClock) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{WallClockHeader: strconv.FormatInt(now().UnixMicro(), 10)}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (WallClock) RequireTransportSecurity() bool { return false }
