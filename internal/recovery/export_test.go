package recovery

import (
	"context"

	"regionsql/internal/topology"
)

// AcquireSpan exposes acquireSpan to the external tests.
func (s *Service) AcquireSpan(ctx context.Context, planned topology.Move) error {
	return s.acquireSpan(ctx, planned)
}

// TransferLocalRows runs one stepTransferRows, with this node's fenced replica of planned.Source.
func (s *Service) TransferLocalRows(ctx context.Context, planned topology.Move) error {
	fenced, err := s.Host.GetFencedReplica(planned.Source)
	if err == nil {
		_, err = s.transferPages(ctx, fenced, transfer{Move: planned})
	}
	return err
}
