package router

import (
	"fmt"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
)

// DescribeHome names home in an error message.
func (r *Router) DescribeHome(home clusterid.RegionID) string {
	if home == clusterid.GlobalHome {
		return "the global log"
	}
	return fmt.Sprintf("region %q", r.GetTopology().Regions[home-1])
}

// NewUnavailableError returns the error of a statement that could not reach home.
func (r *Router) NewUnavailableError(home clusterid.RegionID) error {
	if home != clusterid.GlobalHome && r.GetTopology().IsRegionDropped(home) {
		return pgerror.New(pgerrcode.SerializationFailure, "%s was dropped after the snapshot of this transaction",
			r.DescribeHome(home))
	}
	err := pgerror.New(pgerror.RegionUnavailable, "%s is unavailable from node %d in %s",
		r.DescribeHome(home), r.Node, r.DescribeHome(r.Region))
	err.Hint = "Nothing was committed. Retry later."
	return err
}

// NewUnknownOutcomeError returns the error of a commit that home did not answer.
func (r *Router) NewUnknownOutcomeError(home clusterid.RegionID) error {
	err := pgerror.New(pgerrcode.StatementCompletionUnknown,
		"the outcome of the commit is unknown: %s did not answer", r.DescribeHome(home))
	err.Hint = "Look the write up before a retry."
	return err
}
