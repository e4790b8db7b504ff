package staleness

import (
	"context"
	"log/slog"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// reloadInterval is how often FollowSetting reads the limit.
const reloadInterval = time.Second

// ValidateLimit fails unless limit is 0, which selects the default, or at least MinLimit.
func ValidateLimit(settingName string, limit time.Duration) error {
	if limit != 0 && limit < MinLimit {
		return entry.Errorf(entry.CodeInvalidConfiguration, "%s is %s; the minimum is %s", settingName, limit, MinLimit)
	}
	return nil
}

// FollowSetting passes each change of a configuration file's max_staleness from current to setLimit,
// until ctx ends. The limit must be adjustable without a restart, because a view that restarts
// during an outage cannot rebuild its rows. An invalid file leaves the limit unchanged.
func FollowSetting(ctx context.Context, current time.Duration, loadLimit func() (time.Duration, error), setLimit func(time.Duration), logger *slog.Logger) {
	for hasFailed := false; wait.Sleep(ctx, reloadInterval); {
		limit, err := loadLimit()
		if err != nil && !hasFailed {
			logger.Warn("cannot reload max_staleness; the previous value stays in effect", "error", err)
		}
		if hasFailed = err != nil; !hasFailed && limit != current {
			logger.Warn("max_staleness changed; 0s selects the default", "previous", current, "max_staleness", limit)
			current = limit
			setLimit(limit)
		}
	}
}
