package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/sql/backup"
)

const locationHelp = "A LOCATION is file:///DIRECTORY, which all nodes must share, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME.\n" +
	"S3 uses this command's AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN. AWS_ENDPOINT_URL and AWS_REGION\n" +
	"are the defaults of the two parameters."

// locationOptions are the flags that apply to a LOCATION.
type locationOptions struct {
	regionLocations []string
	keyPath         string
}

func (o *locationOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&o.regionLocations, "region-location", nil, "REGION=LOCATION for the rows that are homed in that region; repeatable")
	flags.StringVar(&o.keyPath, "encryption-key-file", "", "file with the key of a LOCATION, from: openssl rand -hex 32")
}

// checkUnused keeps a user from taking a plain file for an encrypted one.
func (o *locationOptions) checkUnused() error {
	if o.keyPath != "" || len(o.regionLocations) > 0 {
		return fmt.Errorf("--encryption-key-file and --region-location need a LOCATION, such as file:///DIRECTORY")
	}
	return nil
}

func (o *locationOptions) describeLocation(mainURL string) (*jobspb.Location, error) {
	location := &jobspb.Location{Url: addDefaultParameters(mainURL), RegionUrls: map[string]string{}}
	usesS3 := strings.HasPrefix(mainURL, "s3:")
	for _, assignment := range o.regionLocations {
		region, regionURL, _ := strings.Cut(assignment, "=")
		if region == "" || regionURL == "" || strings.Contains(region, "/") || location.RegionUrls[region] != "" {
			return nil, fmt.Errorf("--region-location expects REGION=LOCATION, once for each region")
		}
		location.RegionUrls[region], usesS3 = addDefaultParameters(regionURL), usesS3 || strings.HasPrefix(regionURL, "s3:")
	}
	if usesS3 {
		location.AccessKeyId, location.SecretAccessKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		location.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	}
	if o.keyPath == "" {
		return location, nil
	}
	text, err := os.ReadFile(o.keyPath)
	if err != nil {
		return nil, err
	}
	location.EncryptionKey, err = hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(location.EncryptionKey) != backup.EncryptionKeyBytes {
		return nil, fmt.Errorf("%q must contain %d hexadecimal digits", o.keyPath, 2*backup.EncryptionKeyBytes)
	}
	return location, nil
}

// addDefaultParameters returns an invalid location unchanged, for objectstore.Open to refuse.
func addDefaultParameters(location string) string {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" {
		return location
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return location
	}
	parameters.Set("endpoint", cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL")))
	parameters.Set("region", cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")))
	parsed.RawQuery = parameters.Encode()
	return parsed.String()
}

// sendRequest completes request with the location mainURL, unless that is empty. It prints the server's notices.
func (o *locationOptions) sendRequest(command *cobra.Command, databaseURL, mainURL string, request *jobspb.BackupRequest) (err error) {
	ctx, output := command.Context(), command.OutOrStdout()
	if mainURL != "" {
		if request.Location, err = o.describeLocation(mainURL); err != nil {
			return err
		}
	}
	config, err := pgconn.ParseConfig(databaseURL)
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { fmt.Fprintln(output, notice.Message) }
	if len(request.Selection.GetTables()) > 0 {
		request.Selection.Database = cmp.Or(config.Database, config.User)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	// After an interruption or a lost connection, pgconn dials again to cancel the statement, which would cancel its job.
	var isConnected atomic.Bool
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isConnected.Load() {
			return nil, net.ErrClosed
		}
		return dial(ctx, network, address)
	}
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	isConnected.Store(true)
	defer func() {
		connection.Close(ctx)
		<-connection.CleanupDone()
	}()
	if err = connection.Exec(ctx, backupSettings).Close(); err == nil {
		_, err = connection.CopyFrom(ctx, bytes.NewReader(encoded), "COPY regionsql.backup_request FROM STDIN")
	}
	return err
}
