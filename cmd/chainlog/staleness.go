package main

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/staleness"
)

// followMaxStaleness passes the configuration's max_staleness to setLimit, now and after each change until ctx ends.
func (app *application) followMaxStaleness(ctx context.Context, setLimit func(time.Duration)) error {
	limit, err := app.loadMaxStaleness()
	if err == nil {
		setLimit(limit)
		go staleness.FollowSetting(ctx, limit, app.loadMaxStaleness, setLimit, app.newLogger())
	}
	return err
}

func (app *application) loadMaxStaleness() (time.Duration, error) {
	config, err := app.loadConfig()
	if err != nil {
		return 0, err
	}
	limit := time.Duration(config.MaxStaleness)
	return limit, staleness.ValidateLimit("max_staleness", limit)
}
