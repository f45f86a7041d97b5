package main

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// stalledNode has a failed store, on which Close blocks until closed is closed.
type stalledNode struct {
	closed        chan struct{}
	closeTimeouts chan error
}

func (n stalledNode) Done() <-chan struct{}          { return n.closed }
func (n stalledNode) Drain(context.Context)          {}
func (n stalledNode) RecordStop()                    {}
func (n stalledNode) GetCloseTimeouts() <-chan error { return n.closeTimeouts }

func (n stalledNode) Close() error {
	<-n.closed
	return nil
}

func TestSignalDoesNotCancelTheCloseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := stalledNode{make(chan struct{}), make(chan error, 1)}
		time.AfterFunc(10*time.Second, func() { node.closeTimeouts <- syscall.ENOSPC })
		time.AfterFunc(time.Minute, func() { close(node.closed) })
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := waitForStop(ctx, node); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("waitForStop returned %v, expected ENOSPC", err)
		}
		<-node.closed
	})
}

func TestStopAfterASignalEndsWithoutACloseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := stalledNode{closed: make(chan struct{})}
		time.AfterFunc(time.Minute, func() { close(node.closed) })
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := waitForStop(ctx, node); err == nil {
			t.Error("waitForStop waited for the stalled node, expected a timeout error")
		}
		<-node.closed
	})
}
