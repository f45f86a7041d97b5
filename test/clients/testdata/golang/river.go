package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
)

type mailArguments struct{ Number int }

func (mailArguments) Kind() string { return "mail" }

// mailWorker fails the first attempt of number 0.
type mailWorker struct {
	river.WorkerDefaults[mailArguments]
}

func (*mailWorker) NextRetry(*river.Job[mailArguments]) time.Time { return time.Now().Add(time.Second) }

func (*mailWorker) Work(_ context.Context, job *river.Job[mailArguments]) error {
	if job.Args.Number == 0 && job.Attempt == 1 {
		return errors.New("first attempt")
	}
	return nil
}

// runRiver migrates up, runs unique, batched, transactional and retried jobs, and migrates down.
func runRiver(url string) {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, url))
	defer pool.Close()
	migrator := must(rivermigrate.New(riverpgxv5.New(pool), nil))
	fmt.Println("migrated up", len(must(migrator.Migrate(ctx, rivermigrate.DirectionUp, nil)).Versions))

	workers := river.NewWorkers()
	river.AddWorker(workers, new(mailWorker))
	client := must(river.NewClient(riverpgxv5.New(pool), &river.Config{
		Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}}, Workers: workers,
		Logger: slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelError})),
	}))
	completions, unsubscribe := client.Subscribe(river.EventKindJobCompleted)
	defer unsubscribe()
	checkError(client.Start(ctx))
	for range 2 {
		inserted := must(client.Insert(ctx, mailArguments{1}, &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}))
		fmt.Println("is duplicate", inserted.UniqueSkippedAsDuplicate)
	}
	transaction := must(pool.Begin(ctx))
	must(client.InsertTx(ctx, transaction, mailArguments{0}, nil))
	checkError(transaction.Commit(ctx))
	var batch []river.InsertManyParams
	for number := range 10 {
		batch = append(batch, river.InsertManyParams{Args: mailArguments{2 + number}})
	}
	must(client.InsertMany(ctx, batch[:5]))
	must(client.InsertManyFast(ctx, batch[5:]))
	for range 2 + len(batch) {
		job := (<-completions).Job
		fmt.Println("completed", string(job.EncodedArgs), "in attempt", job.Attempt)
	}
	fmt.Println("listed", len(must(client.JobList(ctx, river.NewJobListParams().Kinds("mail"))).Jobs))
	checkError(client.Stop(ctx))
	down := must(migrator.Migrate(ctx, rivermigrate.DirectionDown, &rivermigrate.MigrateOpts{TargetVersion: -1}))
	fmt.Println("migrated down", len(down.Versions))
}
