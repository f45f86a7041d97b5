package parse

/*
#include <stddef.h>
#include <stdint.h>

size_t get_default_stack_size(void);
int call_on_stack(void *stack, size_t size, uintptr_t handle);
*/
import "C"

import (
	"runtime/cgo"
	"sync"
	"syscall"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// pg_query recurses in C without checking its stack, whose size the process inherits from
// "ulimit -s". These bounds are about four times the highest measured use.
const (
	baseStackBytes = 128 << 10
	// parserStackBytesPerToken applies to the result of checkLimits.
	parserStackBytesPerToken = 2 << 10
	// deparserStackBytesPerLevel applies to the result of measureDepth.
	deparserStackBytesPerLevel = 4 << 10
	// stackAlignment is a multiple of every page size, and exceeds the thread-local storage, which
	// the C library places in the stack's mapping.
	stackAlignment = 1 << 20
)

// getInheritedStackBytes returns the C stack that is free on every thread of the Go runtime.
var getInheritedStackBytes = sync.OnceValue(func() int {
	var mainThreadLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_STACK, &mainThreadLimit); err != nil {
		return 0
	}
	// The arguments and the environment may take a quarter of the main thread's stack.
	return int(min(uint64(C.get_default_stack_size()), uint64(mainThreadLimit.Cur)) / 2)
})

// callWithStack calls function where C code has recursionBytes of stack for recursion. That is
// the current thread, except for unusually long statements.
func callWithStack(recursionBytes int, function func() error) error {
	stackBytes := baseStackBytes + recursionBytes
	if stackBytes <= getInheritedStackBytes() {
		return function()
	}
	stackBytes = (stackBytes/stackAlignment + 2) * stackAlignment
	// Only the pages that the recursion reaches use memory.
	const flags = syscall.MAP_PRIVATE | syscall.MAP_ANON | syscall.MAP_NORESERVE
	stack, err := syscall.Mmap(-1, 0, stackBytes, syscall.PROT_READ|syscall.PROT_WRITE, flags)
	if err != nil {
		return pgerror.New(pgerrcode.OutOfMemory, "cannot map a parser stack of %d bytes: %v", stackBytes, err)
	}
	defer syscall.Munmap(stack)

	handle := cgo.NewHandle(func() { err = function() })
	defer handle.Delete()
	errno := C.call_on_stack(unsafe.Pointer(&stack[0]), C.size_t(stackBytes), C.uintptr_t(handle))
	if errno != 0 {
		return pgerror.New(pgerrcode.InsufficientResources, "cannot start a parser thread: %v", syscall.Errno(errno))
	}
	return err
}

//export callHandle
func callHandle(handle C.uintptr_t) { cgo.Handle(handle).Value().(func())() }
