//go:build !linux || !(amd64 || arm64)

package wal

import (
	"errors"

	"regionsql/internal/base/eventloop"
)

type directWriter struct{}

func newDirectWriter(*eventloop.Scheduler) (*directWriter, error) { return nil, errors.ErrUnsupported }

func (*directWriter) openSegment(string, uintptr)    {}
func (*directWriter) writeFrame([]byte, int64) error { return errNotSubmitted }
func (*directWriter) close() error                   { return nil }
