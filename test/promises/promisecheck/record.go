package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

// fragmentInterval bounds how much of its history a killed recorder loses.
const fragmentInterval = time.Second

// session holds the flags that every recording command has.
type session struct {
	configPath, outputPath string
	timeout                time.Duration
}

func newSessionCommand(use, short string, run func(*session, *recorder.Recorder) error) *cobra.Command {
	var s session
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, patterns []string) error { return s.recordToFile(patterns, run) },
	}
	command.Flags().StringVar(&s.configPath, "config", ".chainlog/config.json", "client configuration `FILE` with an administrator's key; its views are read too")
	command.Flags().StringVar(&s.outputPath, "output", "promises.history", "history `FILE` to create")
	command.Flags().DurationVar(&s.timeout, "timeout", 5*time.Minute, "longest wait for a cluster without faults")
	return command
}

func (s *session) newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), s.timeout)
}

func (s *session) recordToFile(patterns []string, run func(*session, *recorder.Recorder) error) error {
	config, err := client.LoadConfig(s.configPath)
	if err != nil {
		return err
	}
	ctx, cancel := s.newContext()
	defer cancel()
	r, err := recorder.New(ctx, config, patterns, slog.Default())
	if err != nil {
		return err
	}
	defer r.Close()
	file, err := os.OpenFile(s.outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	encoder, err := history.NewEncoder(file)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- run(s, r) }()
	for {
		select {
		case err := <-done:
			return errors.Join(err, encoder.WriteFragment(r.TakeHistory()), encoder.Close(), file.Sync())
		case <-time.After(fragmentInterval):
			if err := errors.Join(encoder.WriteFragment(r.TakeHistory()), file.Sync()); err != nil {
				return err
			}
		}
	}
}

func newRecordCommand() *cobra.Command {
	var options recorder.LoadOptions
	var duration time.Duration
	command := newSessionCommand("record SHARD...", "Record a load until --duration or a signal, and then until the cluster has recovered",
		func(s *session, r *recorder.Recorder) error { return recordLoad(s, r, options, duration) })
	flags := command.Flags()
	flags.DurationVar(&duration, "duration", time.Minute, "how long to run")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the choice of reads and erasures")
	flags.IntVar(&options.WriterCount, "writers", 4, "writers for each shard")
	flags.IntVar(&options.Rate, "rate", 500, "appends a second for each shard")
	flags.IntVar(&options.KeyCount, "keys", 2000, "event keys for each shard")
	flags.IntVar(&options.PayloadBytes, "payload-bytes", 200, "size of each payload")
	flags.DurationVar(&options.AppendTimeout, "append-timeout", client.DefaultTimeout, "longest time to retry one append")
	flags.BoolVar(&options.ConsumeReplicas, "consume-replicas", true, "tail each replica of each shard")
	flags.DurationVar(&options.ConsumerLifetime, "consumer-lifetime", 5*time.Second, "lifetime of a consumer that chooses its source; 0 disables it")
	flags.StringSliceVar(&options.Relays, "relay", nil, "`ADDRESS` of a relay for that consumer; repeatable")
	flags.IntVar(&options.ConditionalRate, "conditional-rate", 30, "further entries a second for each shard, which have conditions and compete for a few keys")
	flags.DurationVar(&options.ReadInterval, "read-interval", 100*time.Millisecond, "time between reads of views, heads and keys; 0 disables them")
	flags.DurationVar(&options.EraseInterval, "erase-interval", 500*time.Millisecond, "time between tombstones; 0 disables them")
	flags.DurationVar(&options.CheckpointInterval, "checkpoint-interval", 15*time.Second, "time between checkpoints; 0 disables them")
	flags.DurationVar(&options.CompactInterval, "compact-interval", 20*time.Second, "time between compactions; 0 disables them")
	flags.DurationVar(&options.ForgeInterval, "forge-interval", 2*time.Second, "time between rounds of forged entries; 0 disables them")
	return command
}

func recordLoad(s *session, r *recorder.Recorder, options recorder.LoadOptions, duration time.Duration) error {
	if options.Rate < 1 {
		return fmt.Errorf("--rate is %d, expected at least 1", options.Rate)
	}
	interrupted, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	startContext, cancel := context.WithTimeout(interrupted, s.timeout)
	defer cancel()
	load, err := r.StartLoad(startContext, options)
	if err != nil {
		return err
	}
	fmt.Println("ready")
	wait.Sleep(interrupted, duration)
	stopSignals()
	stopContext, cancel := s.newContext()
	defer cancel()
	load.Stop(stopContext)
	return nil
}

func newFinishCommand() *cobra.Command {
	var isLogOnly bool
	command := newSessionCommand("finish SHARD...", "After all load: compact, read every replica, checkpoint and view, and store the final log",
		func(s *session, r *recorder.Recorder) error {
			ctx, cancel := s.newContext()
			defer cancel()
			if isLogOnly {
				r.FinishWithLogOnly(ctx)
			} else {
				r.Finish(ctx, nil)
			}
			return nil
		})
	command.Flags().BoolVar(&isLogOnly, "log-only", false, "only store the final log, which needs no more than a majority")
	return command
}
