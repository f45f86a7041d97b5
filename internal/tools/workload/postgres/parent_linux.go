package postgres

import "syscall"

// tieToParent stops the server if this process dies without calling Stop.
func tieToParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGQUIT }
