package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regionsql/internal/base/ctxtime"
)

const (
	attemptTimeout = 2 * time.Minute
	retryTimeout   = time.Minute
	retryInterval  = 200 * time.Millisecond
)

// Session runs setup and verification work in one region, outside any
// measurement. It connects on demand and moves to the next node after a failure.
type Session struct {
	target    *Target
	nodes     []Node
	nodeIndex int
	conn      *Conn
}

// NewSession returns a session that starts at the region's node number nodeIndex, modulo the node count.
func (t *Target) NewSession(region string, nodeIndex int) *Session {
	return &Session{target: t, nodes: t.ListNodes(region), nodeIndex: nodeIndex}
}

// Retry runs work in a new session of region.
func (t *Target) Retry(ctx context.Context, region string, work func(*Conn) error) error {
	session := t.NewSession(region, 0)
	defer session.Close()
	return session.Retry(ctx, work)
}

// CheckReachable returns an error if some region has no node that accepts a connection.
func (t *Target) CheckReachable(ctx context.Context) error {
	for _, region := range t.Regions {
		var err error
		for _, node := range t.ListNodes(region) {
			var conn *Conn
			if conn, err = t.Connect(ctx, node); err == nil {
				conn.Close()
				break
			}
		}
		if err != nil {
			return fmt.Errorf("region %s: %w", region, err)
		}
	}
	return nil
}

// ExecuteAll runs each statement as its own transaction in the primary region.
func (t *Target) ExecuteAll(ctx context.Context, statements ...string) error {
	session := t.NewSession(t.PrimaryRegion, 0)
	defer session.Close()
	for _, sql := range statements {
		err := session.Retry(ctx, func(conn *Conn) error {
			_, err := conn.QueryText(sql)
			return err
		})
		if err != nil {
			return fmt.Errorf("executing %.60q: %w", sql, err)
		}
	}
	return nil
}

// Retry calls work, which must be idempotent, until it succeeds, returns an
// Unexpected error or has failed for retryTimeout.
func (s *Session) Retry(ctx context.Context, work func(*Conn) error) error {
	err := s.Attempt(ctx, attemptTimeout, work)
	deadline := time.Now().Add(retryTimeout)
	for {
		class := ClassifyError(err)
		if class == Success || class == Unexpected || time.Now().After(deadline) {
			return err
		}
		if ctxtime.Sleep(ctx, retryInterval) != nil {
			return errors.Join(ctx.Err(), err)
		}
		err = s.Attempt(ctx, attemptTimeout, work)
	}
}

// Attempt calls work once, and rolls back a transaction that it leaves open.
func (s *Session) Attempt(ctx context.Context, timeout time.Duration, work func(*Conn) error) (err error) {
	defer func() {
		if class := ClassifyError(err); class == Refused || class == Unknown || s.conn != nil && s.conn.IsLost() {
			s.Close()
			s.nodeIndex++
		}
	}()
	if s.conn == nil {
		if s.conn, err = s.target.Connect(ctx, s.nodes[s.nodeIndex%len(s.nodes)]); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, s.conn.Close)()
	s.conn.SetDeadline(time.Now().Add(timeout))
	defer s.conn.Rollback()
	return work(s.conn)
}

// Close closes the session's connection, if it has one.
func (s *Session) Close() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}
