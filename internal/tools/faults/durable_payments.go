package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
)

// paymentInterval is far below a round trip between regions, so that a loss catches each write path that does not wait.
const paymentInterval = 20 * time.Millisecond

// paymentSchema has a region-durable table whose partitions do not name that parameter. %[1]s is their home.
const paymentSchema = `
	CREATE TABLE payments (path int, id int, PRIMARY KEY (path, id)) PARTITION BY LIST (path)
		WITH (home_region = '%[1]s', durability = 'region');
	CREATE TABLE attached_payments (path int, id int, PRIMARY KEY (path, id)) WITH (home_region = '%[1]s');
	ALTER TABLE payments ATTACH PARTITION attached_payments FOR VALUES IN (0, 1, 2, 3);
	CREATE TABLE other_payments PARTITION OF payments DEFAULT WITH (home_region = '%[1]s', read_replicas = 0)`

// paymentPaths has the statement that writes the rows of each value of the column path.
var paymentPaths = []string{
	"COPY payments FROM STDIN", "INSERT INTO payments", "COPY attached_payments FROM STDIN", "INSERT INTO attached_payments",
	"COPY payments FROM STDIN", "COPY other_payments FROM STDIN",
}

// durablePayments writes through each of paymentPaths, with commit_durability = 'zone'.
type durablePayments struct {
	target  *client.Target
	region  string
	writers sync.WaitGroup
	mutex   sync.Mutex
	// acknowledged has the identifiers of each path.
	acknowledged [][]int
}

func createDurablePayments(ctx context.Context, target *client.Target, region string) (*durablePayments, error) {
	payments := &durablePayments{target: target, region: region, acknowledged: make([][]int, len(paymentPaths))}
	return payments, target.ExecuteAll(ctx, strings.Split(fmt.Sprintf(paymentSchema, region), ";")...)
}

// startWriters writes in the rows' home until ctx ends.
func (p *durablePayments) startWriters(ctx context.Context) {
	for path := range paymentPaths {
		p.writers.Go(func() {
			session := p.target.NewSession(p.region, path)
			defer session.Close()
			for id := 0; ctxtime.Sleep(ctx, paymentInterval) == nil; id++ {
				if session.Attempt(ctx, operationTimeout, func(conn *client.Conn) error { return writePayment(conn, path, id) }) == nil {
					p.mutex.Lock()
					p.acknowledged[path] = append(p.acknowledged[path], id)
					p.mutex.Unlock()
				}
			}
		})
	}
}

// checkStarted returns an error until each path has an acknowledged row.
func (p *durablePayments) checkStarted() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if path := slices.IndexFunc(p.acknowledged, func(ids []int) bool { return len(ids) == 0 }); path >= 0 {
		return fmt.Errorf("path %d (%s) has no acknowledged row", path, paymentPaths[path])
	}
	return nil
}

func writePayment(conn *client.Conn, path, id int) (err error) {
	if statement := paymentPaths[path]; strings.HasPrefix(statement, "COPY") {
		_, err = conn.CopyFrom(statement, fmt.Appendf(nil, "%d\t%d\n", path, id))
	} else {
		_, err = conn.QueryText(fmt.Sprintf("%s VALUES (%d, %d)", statement, path, id))
	}
	return err
}

// checkRows returns the number of acknowledged rows, and an error if one of them is missing.
func (p *durablePayments) checkRows(ctx context.Context) (acknowledgedCount int, _ error) {
	p.writers.Wait()
	isStored := map[[2]int]bool{}
	if err := p.target.Retry(ctx, p.region, func(conn *client.Conn) error {
		result, err := conn.QueryText("SELECT path, id FROM payments")
		for row := 0; err == nil && row < result.RowCount; row++ {
			isStored[[2]int{result.Int(row, 0), result.Int(row, 1)}] = true
		}
		return err
	}); err != nil {
		return 0, err
	}
	for path, ids := range p.acknowledged {
		acknowledgedCount += len(ids)
		missing := slices.DeleteFunc(slices.Clone(ids), func(id int) bool { return isStored[[2]int{path, id}] })
		if len(missing) > 0 {
			return acknowledgedCount, fmt.Errorf("path %d (%s) has %d acknowledged rows, of which %v are lost",
				path, paymentPaths[path], len(ids), missing)
		}
	}
	return acknowledgedCount, nil
}
