package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
)

// nobodyID is the user and group that PostgreSQL runs as when the caller is
// root, which PostgreSQL refuses to run as.
const nobodyID = 65534

// installation runs the programs of one PostgreSQL installation.
type installation struct {
	binDirectory string
	credential   *syscall.Credential // nil to run as the current user
}

func findInstallation(binDirectory string) (installation, error) {
	var err error
	if binDirectory == "" {
		binDirectory, err = findBinDirectory()
	} else {
		binDirectory, err = filepath.Abs(binDirectory)
	}
	found := installation{binDirectory: binDirectory}
	if os.Geteuid() == 0 {
		found.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	}
	return found, err
}

func findBinDirectory() (string, error) {
	if path, err := exec.LookPath("postgres"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		return filepath.Dir(path), err
	}
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres") // The pattern is valid.
	if len(paths) == 0 {
		return "", errors.New("postgres is neither on PATH nor under /usr/lib/postgresql: install the postgresql package")
	}
	return filepath.Dir(paths[len(paths)-1]), nil
}

func (i installation) grantOwnership(paths ...string) error {
	if i.credential == nil {
		return nil
	}
	for _, path := range paths {
		if err := os.Chown(path, int(i.credential.Uid), int(i.credential.Gid)); err != nil {
			return err
		}
	}
	return nil
}

func (i installation) newCommand(ctx context.Context, directory, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(i.binDirectory, program), arguments...)
	command.Dir = directory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: i.credential, Setpgid: true}
	tieToParent(command.SysProcAttr)
	return command
}

func (i installation) run(ctx context.Context, directory, program string, arguments ...string) error {
	runtime.LockOSThread() // The parent-death signal fires when the starting thread ends, as that of a server does.
	defer runtime.UnlockOSThread()
	if output, err := i.newCommand(ctx, directory, program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("running %s: %w\n%s", program, err, output)
	}
	return nil
}
