package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// The loser of the key keeps its hold in another region, for which the winner waits.
func TestRaceForAKeyThatDeadlocksThroughAHoldEnds(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const reserve, maxWait = "UPDATE stock SET available = available - 2 WHERE region = 'us-east' AND id = 1 AND available >= 2", 4 * time.Second
		operator, loser, winner := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, operator, `CREATE TABLE stock (region text, id int, available int CHECK (available >= 0), token int UNIQUE,
			PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region')`)
		servertest.Execute(t, operator, "INSERT INTO stock VALUES ('us-east', 1, 3), ('eu-west', 2, 3), ('eu-west', 3, 3)")
		time.Sleep(5 * time.Second)
		servertest.Execute(t, winner, "BEGIN; UPDATE stock SET token = 1 WHERE region = 'eu-west' AND id = 2")
		result := make(chan error, 1)
		go func() {
			_, err := loser.Exec(t.Context(), "DO $$ BEGIN "+reserve+"; UPDATE stock SET token = 1 WHERE region = 'eu-west' AND id = 3; END $$")
			result <- err
		}()
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		servertest.Execute(t, winner, reserve+"; COMMIT")
		if wait, err := time.Since(startTime), <-result; wait > maxWait || servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
			t.Errorf("the winner waited %v and the loser got %v, expected at most %v and 23505", wait, err, maxWait)
		}
		servertest.WaitUntilTrue(t, operator, 0, "SELECT available = 1 FROM stock WHERE region = 'us-east'")
	})
}
