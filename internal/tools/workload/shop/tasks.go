package shop

import (
	"context"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/tools/workload/client"
)

// taskSessionCount is the number of concurrent tasks over all regions, unless that leaves a region
// fewer than minRegionSessionCount. A global commit takes the same time whatever its size, and
// a task in another region waits for round trips, so loading needs several at once.
const (
	taskSessionCount      = 20
	minRegionSessionCount = 9
)

// task is an idempotent unit of loading or scanning.
type task struct {
	region string
	run    func(*client.Conn) error
}

// runTasks runs each task in its region, with retries, and shows a progress bar.
func runTasks(ctx context.Context, target *client.Target, tasks []task, progress io.Writer, description string) error {
	bar := progressbar.NewOptions(len(tasks), progressbar.OptionSetWriter(progress), progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(time.Second), progressbar.OptionSetRenderBlankState(true), progressbar.OptionSetWidth(20),
		progressbar.OptionShowElapsedTimeOnFinish())
	defer fmt.Fprintln(progress)

	queues := map[string]chan task{}
	for _, next := range tasks {
		if queues[next.region] == nil {
			queues[next.region] = make(chan task, len(tasks))
		}
		queues[next.region] <- next
	}
	group, ctx := errgroup.WithContext(ctx)
	for region, queue := range queues {
		close(queue)
		exclusion := newTaskExclusion()
		for i := range min(len(queue), max(minRegionSessionCount, taskSessionCount/len(queues))) {
			group.Go(func() error {
				session := target.NewSession(region, i)
				defer session.Close()
				for next := range queue {
					if err := session.Retry(ctx, serializeAfterConflict(ctx, next.run, exclusion)); err != nil {
						return fmt.Errorf("region %s: %w", region, err)
					}
					_ = bar.Add(1) // Progress output is best effort.
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// newTaskExclusion returns a semaphore with a unit for each session. A wait for a mutex would stop virtual time.
func newTaskExclusion() *semaphore.Weighted { return semaphore.NewWeighted(taskSessionCount) }

// serializeAfterConflict makes the retries of work after a conflict run alone among the users of exclusion.
// Large transactions could otherwise abort one another indefinitely.
func serializeAfterConflict(
	ctx context.Context, work func(*client.Conn) error, exclusion *semaphore.Weighted,
) func(*client.Conn) error {
	weight := int64(1)
	return func(conn *client.Conn) error {
		if err := exclusion.Acquire(ctx, weight); err != nil {
			return err
		}
		err := work(conn)
		exclusion.Release(weight)
		if client.ClassifyError(err) == client.Conflict {
			weight = taskSessionCount
		}
		return err
	}
}

// splitRange yields consecutive half-open ranges of at most size that cover [first, end).
func splitRange(first, end, size int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for start := first; start < end; start += size {
			if !yield(start, min(start+size, end)) {
				return
			}
		}
	}
}
