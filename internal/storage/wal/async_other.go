//go:build !linux || !(amd64 || arm64)

package wal

import (
	"errors"

	"regionsql/internal/base/eventloop"
)

type asyncSyncer struct{}

func newAsyncSyncer(*eventloop.Scheduler) (*asyncSyncer, error) { return nil, errors.ErrUnsupported }

func (*asyncSyncer) syncData(uintptr) error { return errNotSubmitted }
func (*asyncSyncer) close() error           { return nil }
