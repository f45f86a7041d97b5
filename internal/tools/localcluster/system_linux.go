package localcluster

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

func tieToParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// isSuspended detects a process that was paused by a signal from outside the simulator.
func isSuspended(pid int) bool {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status") // Absent after an exit.
	return strings.Contains(string(status), "State:\tT")
}
