package servertest

import (
	"bytes"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/clusterid"
	"regionsql/internal/sql"
)

// RecoverOptions are the arguments of regionsql region recover.
type RecoverOptions struct {
	Name                       string
	AcceptsDataLoss            bool
	AcceptsPartialTransactions bool
	IsWholeRegion              bool
	DestroyedRegions           []string
	Backup                     []byte
	// User and Password default to those of root.
	User, Password string
	// Timeout, if positive, interrupts the recovery.
	Timeout time.Duration
	// OnConnect, unless nil, runs between the login and the recovery.
	OnConnect func(*pgconn.PgConn)
}

// Recover does what regionsql region recover does through a node, and returns its output. It is safe for
// concurrent use.
func (c *Cluster) Recover(ctx context.Context, id clusterid.NodeID, options RecoverOptions) (string, error) {
	if options.User == "" {
		options.User, options.Password = "root", RootPassword
	}
	config, err := c.buildClientConfig(id, options.User, options.Password)
	if err != nil {
		return "", err
	}
	var output strings.Builder
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { output.WriteString(notice.Message + "\n") }
	config.RuntimeParams[sql.StoredRolesParameter] = "on"
	config.RuntimeParams["statement_timeout"] = strconv.FormatInt(options.Timeout.Milliseconds(), 10)
	connection, err := pgconn.ConnectConfig(ctx, &config.Config)
	if err != nil {
		return "", err
	}
	defer connection.Close(ctx)
	if options.OnConnect != nil {
		options.OnConnect(connection)
	}
	statement := "COPY regionsql.recovery FROM STDIN (region '" + options.Name + "'"
	if options.AcceptsDataLoss {
		statement += ", accept_data_loss"
	}
	if options.AcceptsPartialTransactions {
		statement += ", accept_partial_transactions"
	}
	if options.IsWholeRegion {
		statement += ", whole_region"
	}
	if len(options.DestroyedRegions) > 0 {
		statement += ", destroyed '" + strings.Join(options.DestroyedRegions, ",") + "'"
	}
	_, err = CopyIn(ctx, connection, bytes.NewReader(options.Backup), statement+")")
	return output.String(), err
}
