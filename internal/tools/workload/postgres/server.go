// Package postgres launches temporary PostgreSQL servers on loopback: the
// reference for differential tests and the baseline for benchmarks.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	startTimeout = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// Config describes the servers to start. The zero value starts one server with
// PostgreSQL's default settings, the C locale and the UTC time zone.
type Config struct {
	// BinDirectory holds postgres, initdb and pg_basebackup. If empty, PATH and
	// then Debian's /usr/lib/postgresql are searched.
	BinDirectory string
	// Settings are run-time parameters for the primary and the standbys.
	Settings map[string]string
	// StandbyCount is the number of streaming standbys. If it is positive, a
	// commit waits for the acknowledgement of any one of them.
	StandbyCount int
}

// Server is a running primary with its standbys.
type Server struct {
	// URL connects to the primary as a superuser.
	URL string
	// StandbyURLs connect to the standbys.
	StandbyURLs []string

	installation installation
	directory    string
	password     string
	settings     map[string]string
	processes    []*process
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// Start creates a database in a temporary directory and returns once it accepts
// connections. The caller must call Stop.
func Start(ctx context.Context, config Config) (*Server, error) {
	installation, err := findInstallation(config.BinDirectory)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "regionsql-postgres-")
	if err != nil {
		return nil, err
	}
	server := &Server{installation: installation, directory: directory, password: rand.Text(), settings: config.Settings}
	if err := server.startAll(ctx, config.StandbyCount); err != nil {
		return nil, errors.Join(err, server.Stop())
	}
	return server, nil
}

// ProcessIDs returns the postmaster of the primary and of each standby.
func (s *Server) ProcessIDs() []int {
	var ids []int
	for _, process := range s.processes {
		ids = append(ids, process.command.Process.Pid)
	}
	return ids
}

// Stop shuts the servers down immediately and deletes their data.
func (s *Server) Stop() error {
	for _, process := range s.processes {
		_ = process.command.Process.Signal(syscall.SIGQUIT) // Fails only if it has exited.
		<-process.exited
	}
	s.processes = nil
	return os.RemoveAll(s.directory)
}

func (s *Server) startAll(ctx context.Context, standbyCount int) error {
	if err := s.initializePrimary(ctx); err != nil {
		return err
	}
	var options []string
	if standbyCount > 0 {
		options = []string{"-c", "synchronous_standby_names=ANY 1 (*)"}
	}
	var err error
	if s.URL, err = s.startProcess(ctx, "primary", options); err != nil {
		return err
	}
	for i := range standbyCount {
		name := "standby" + strconv.Itoa(i+1)
		err := s.installation.run(ctx, s.directory, "pg_basebackup",
			"--dbname", s.URL, "--pgdata", name, "--write-recovery-conf", "--create-slot", "--slot", name, "--checkpoint=fast", "--no-sync")
		if err != nil {
			return err
		}
		url, err := s.startProcess(ctx, name, nil)
		if err != nil {
			return err
		}
		s.StandbyURLs = append(s.StandbyURLs, url)
	}
	return nil
}

func (s *Server) initializePrimary(ctx context.Context) error {
	passwordPath := filepath.Join(s.directory, "password")
	if err := os.WriteFile(passwordPath, []byte(s.password), 0o600); err != nil {
		return err
	}
	if err := s.installation.grantOwnership(s.directory, passwordPath); err != nil {
		return err
	}
	return s.installation.run(ctx, s.directory, "initdb", "--pgdata=primary", "--username=postgres",
		"--pwfile", passwordPath, "--auth=scram-sha-256", "--encoding=UTF8", "--locale=C", "--no-sync")
}

// startProcess starts a postmaster on the named data directory and returns its URL.
func (s *Server) startProcess(ctx context.Context, name string, options []string) (string, error) {
	port, err := reservePort()
	if err != nil {
		return "", err
	}
	arguments := append([]string{"-D", name, "-h", "127.0.0.1", "-p", strconv.Itoa(port), "-k", "", "-c", "timezone=UTC"}, options...)
	for setting, value := range s.settings {
		arguments = append(arguments, "-c", setting+"="+value)
	}
	logFile, err := os.Create(filepath.Join(s.directory, name+".log"))
	if err != nil {
		return "", err
	}
	defer logFile.Close()

	command := s.installation.newCommand(context.Background(), s.directory, "postgres", arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	started := &process{command: command, exited: make(chan struct{})}
	startErr := make(chan error)
	go func() {
		runtime.LockOSThread() // The parent-death signal fires when the starting thread ends.
		startErr <- command.Start()
		_ = command.Wait() // The log explains a failure.
		close(started.exited)
	}()
	if err := <-startErr; err != nil {
		return "", err
	}
	s.processes = append(s.processes, started)

	url := fmt.Sprintf("postgres://postgres:%s@127.0.0.1:%d/postgres?sslmode=disable", s.password, port)
	if err := started.waitUntilReady(ctx, url); err != nil {
		log, _ := os.ReadFile(logFile.Name())
		return "", fmt.Errorf("starting PostgreSQL %s: %w\n%s", name, err, log)
	}
	return url, nil
}

func (p *process) waitUntilReady(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		connection, err := pgconn.Connect(ctx, url)
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-p.exited:
			return errors.New("the process exited")
		case <-ctx.Done():
			return err
		case <-time.After(pollInterval):
		}
	}
}

// reservePort returns a free port with a connection in TIME_WAIT. For that time the kernel assigns the
// port to no other socket, but PostgreSQL, which sets SO_REUSEADDR, can bind it.
func reservePort() (int, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	// The side that closes first enters TIME_WAIT.
	return listener.Addr().(*net.TCPAddr).Port, accepted.Close()
}
