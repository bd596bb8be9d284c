package api

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// checkClocks refuses a selection by time if this machine's clock or the
// caller's contradicts the log's time. The voters' clocks may then be wrong alike, and nothing shows
// since when. A doubt that the voters have themselves is marked on the records, which is more exact.
func (s *snapshots) checkClocks(ctx context.Context) error {
	own, logTime := s.wallClock(), s.Feed.LogTimeAt(time.Now())
	if logTime == 0 {
		return errStarting
	}
	if s.Feed.CheckTime(logTime) != nil {
		return nil //nolint:nilerr // The records' marks decide.
	}
	check := func(whose string, reading tuple.Time) error {
		if offset := voter.Offset(logTime - reading); offset.TooLarge() {
			return fault.New(codes.FailedPrecondition, "", "the log's time is %s from %s clock, so the changes may bear wrong times. "+
				"Correct the clocks that are wrong, or select by tokens. To go by the times that the changes bear all the same, add --accept-times", offset, whose)
		}
		return nil
	}
	if callers, err := strconv.ParseInt(incoming{ctx}.Header(wire.WallClockHeader), 10, 64); err == nil {
		if err := check("your machine's", tuple.Time(callers)); err != nil {
			return err
		}
	}
	return check("the node's", tuple.TimeOf(own))
}
