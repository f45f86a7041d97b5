package integration

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/transport/link"
)

// runGlobalLoad inserts 16 MB of incompressible rows into a global table, while readers read another.
func runGlobalLoad(
	t *testing.T, readers []clusterid.NodeID, injectFault func(*servertest.Cluster),
) (duration, maxReadLatency time.Duration) {
	cluster := servertest.Start(t, servertest.Options{})
	writer := cluster.Connect(1)
	servertest.Execute(t, writer, `CREATE TABLE products (sku int PRIMARY KEY, image bytea) WITH (locality = 'global');
		CREATE TABLE settings (id int PRIMARY KEY) WITH (locality = 'global')`)
	time.Sleep(5 * time.Second)
	var mutex sync.Mutex
	var tasks sync.WaitGroup
	isFinished := make(chan struct{})
	for _, node := range readers {
		reader := cluster.Connect(node)
		tasks.Go(func() {
			for {
				select {
				case <-isFinished:
					return
				case <-time.After(100 * time.Millisecond):
				}
				startedAt := time.Now()
				if _, err := reader.Exec(t.Context(), "SELECT * FROM settings WHERE id = 1"); err != nil {
					t.Errorf("a read on node %d: %v", node, err)
					return
				}
				mutex.Lock()
				maxReadLatency = max(maxReadLatency, time.Since(startedAt))
				mutex.Unlock()
			}
		})
	}
	injectFault(cluster)
	startedAt := time.Now()
	_, err := writer.Exec(t.Context(), `INSERT INTO products
		SELECT sku, (SELECT string_agg(sha512((sku * 15 + part)::text::bytea), '') FROM generate_series(1, 15) part)
		FROM generate_series(1, 16000) sku`)
	duration = time.Since(startedAt)
	if err != nil {
		t.Errorf("the load: %v", err)
	}
	time.Sleep(3 * time.Second)
	close(isFinished)
	tasks.Wait()
	t.Logf("the load took %v, and the slowest read %v", duration, maxReadLatency)
	return duration, maxReadLatency
}

func TestGlobalLoadFollowsASlowNetwork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		duration, maxReadLatency := runGlobalLoad(t, []clusterid.NodeID{2, 4, 6, 7, 9}, func(cluster *servertest.Cluster) {
			for _, node := range cluster.ListNodes() {
				cluster.Network.SetBandwidth(servertest.GetHost(node), 10e6)
			}
		})
		if maxReadLatency > time.Second {
			t.Errorf("a read of another table took %v, expected at most 1s", maxReadLatency)
		}
		// The leader's link needs about 10 s. A change of leader would repeat the load.
		if duration > 30*time.Second {
			t.Errorf("the load took %v, expected at most 30s", duration)
		}
	})
}

func TestGlobalLoadDoesNotWaitForAFailedNode(t *testing.T) {
	const failedNode = 9
	updatePaths := func(cluster *servertest.Cluster, update func(*link.Conditions)) {
		for _, node := range cluster.ListNodes()[:failedNode-1] {
			cluster.Network.UpdateConditions(servertest.GetHost(node), servertest.GetHost(failedNode), update)
		}
	}
	for name, injectFault := range map[string]func(*servertest.Cluster){
		"killed":   func(cluster *servertest.Cluster) { cluster.Kill(failedNode) },
		"isolated": func(cluster *servertest.Cluster) { cluster.Isolate(failedNode) },
		"late": func(cluster *servertest.Cluster) {
			updatePaths(cluster, func(conditions *link.Conditions) { conditions.Delay += 350 * time.Millisecond })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if duration, _ := runGlobalLoad(t, nil, injectFault); duration > 15*time.Second {
					t.Errorf("the load took %v, expected at most 15s", duration)
				}
			})
		})
	}
}
