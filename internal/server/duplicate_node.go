package server

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/server/serverpb"
)

// This file keeps two processes from running as one node. Each asks who answers at an address.

// duplicateCheckTimeout bounds the delay of a start whose registered address does not answer.
const duplicateCheckTimeout = 2 * time.Second

// checkAddressOwner returns a refusedError if a process other than started answers at its address, and another error
// if none does.
func (n *instance) checkAddressOwner(ctx context.Context, started *nodeDescription) error {
	var owner serverpb.NodeDescription
	err := callAddress(ctx, n.transport, started.address, protocol.MethodDescribe, new(emptypb.Empty), &owner)
	if err != nil {
		return fmt.Errorf("the advertised address %s does not answer: %w", started.address, err)
	}
	if owner.Run != started.run {
		return refusedError{fmt.Errorf("another node is running at %s; correct --advertise", started.address)}
	}
	return nil
}

// checkNotDuplicate refuses started if another process runs as the same node at that node's registered address.
func (n *instance) checkNotDuplicate(ctx context.Context, started *nodeDescription) error {
	registered := n.findNode(started.node)
	if registered == nil || registered.Address == n.ListenAddress && started.run == n.run {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duplicateCheckTimeout)
	defer cancel()
	var owner serverpb.NodeDescription
	if callAddress(ctx, n.transport, registered.Address, protocol.MethodDescribe, new(emptypb.Empty), &owner) == nil &&
		owner.Cluster == started.cluster && owner.Node == uint32(started.node) && owner.Run != started.run {
		return refusedError{fmt.Errorf("node %d is running at %s, and this data directory is a copy of its own; "+
			"start with an empty directory", started.node, registered.Address)}
	}
	return nil
}

// checkNewAddress returns an error unless the cluster may record the address of started. A node without an
// identifier would also get that of the address.
func (n *instance) checkNewAddress(ctx context.Context, started *nodeDescription) error {
	if registered := n.findNode(started.node); registered != nil && registered.Address == started.address {
		return nil
	}
	if err := n.checkNotDuplicate(ctx, started); err != nil {
		return err
	}
	if started.run == n.run {
		return nil // A node that admits itself need not be able to dial its own address.
	}
	return n.checkAddressOwner(ctx, started)
}
