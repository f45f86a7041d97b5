package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"regionsql/internal/hlc"
	"regionsql/internal/recovery"
	"regionsql/internal/sql/table"
)

const (
	planOnlyMessage = "Nothing was changed. Add --accept-data-loss to carry out this plan."
	refusalFormat   = "Transactions cannot be kept whole: %s."
	// maxListedCommitCount bounds the lines of reportRefusals for partial commits.
	maxListedCommitCount = 100
)

func describeSource(source recovery.Source) string {
	switch source.Kind {
	case recovery.Voter:
		return fmt.Sprintf("the voter on node %d", source.Node)
	case recovery.ReadReplica:
		return fmt.Sprintf("the read replica on node %d", source.Node)
	}
	return fmt.Sprintf("the log, replayed on node %d", source.Node)
}

// formatCompleteThrough returns the time, by any node's clock, before which every acknowledged commit is at or below
// timestamp. A commit's timestamp comes from a clock that may be ahead.
func (r *Recovery) formatCompleteThrough(timestamp hlc.Timestamp) string {
	return recovery.FormatTimestamp(timestamp.Add(-r.Service.Host.Clock.MaxOffset()))
}

func (r *Recovery) reportPlan(ctx context.Context, plan *recovery.RegionPlan) {
	r.reportSources(plan)
	switch refusals := r.listRefusals(plan); {
	case len(refusals) > 0:
		r.reportAlteredTables(ctx, plan)
		r.reportRefusals(plan, refusals)
	case plan.IsWholeRegion && plan.Timestamp != hlc.MaxTimestamp:
		r.Report(fmt.Sprintf("Region %s keeps its local commits through %s, and every global commit.",
			r.Name, r.formatCompleteThrough(plan.Timestamp)))
		r.reportZeroLoss(plan)
	default:
		r.Report("Every transaction stays whole. The other groups of the region keep all their commits.")
		r.reportZeroLoss(plan)
	}
	for _, other := range plan.OtherRegions {
		outcome := "keeps the local commits of its exported tables through " + r.formatCompleteThrough(other.Timestamp)
		if other.Timestamp == hlc.MaxTimestamp {
			outcome = "has no exported table"
		} else if len(other.Refusals) > 0 {
			outcome = "cannot keep transactions whole: " + strings.Join(other.Refusals, "; ")
		}
		r.Report(fmt.Sprintf("Region %s is lost too. Its recovery %s.", r.Service.Registry.Get().GetRegionName(other.Region), outcome))
	}
	if len(plan.UnreachableNodes) > 0 {
		r.Report(fmt.Sprintf("Unreachable nodes, whose copies are not used: %v.", plan.UnreachableNodes))
	}
	if plan.HasUnreachableVoters {
		r.Report("Warning: some of those are voters of these groups. If they are only cut off, they delete their " +
			"newer rows when they return.")
	}
	if plan.PreconditionError != nil {
		r.Report(fmt.Sprintf("The plan cannot be carried out yet: %v.", plan.PreconditionError))
	}
}

func (r *Recovery) reportZeroLoss(plan *recovery.RegionPlan) {
	if plan.ZeroLossDoubt != "" {
		r.Report(fmt.Sprintf("Zero loss is not certified: %s.", plan.ZeroLossDoubt))
	} else {
		r.Report("Zero loss is certified: every acknowledged commit with commit_durability = 'region' is kept.")
	}
}

// reportAlteredTables names the tables whose source may lack a published rewrite.
func (r *Recovery) reportAlteredTables(ctx context.Context, plan *recovery.RegionPlan) {
	for _, layout := range r.layouts {
		alteredAt, err := r.Service.Host.GetGlobalWriteTimestamp(ctx, layout.Table.GetKey())
		mayEndEarlier := func(part recovery.Part) bool {
			isUsed := part.Kind != recovery.EmptyGroup && part.CompleteThrough > r.getBackupTimestamp(layout)
			return isUsed && (part.IsUnexported || len(plan.Refusals) > 0) && (err != nil || part.CompleteThrough < alteredAt)
		}
		if slices.ContainsFunc(r.listParts(plan, layout.Primary()), mayEndEarlier) {
			r.Report(fmt.Sprintf("Warning: table %s may have been altered after its source ends. It then lacks the rewritten rows.",
				r.catalog.GetFullName(layout.Table)))
		}
	}
}

func (r *Recovery) reportRefusals(plan *recovery.RegionPlan, refusals []string) {
	for _, reason := range refusals {
		r.Report(fmt.Sprintf(refusalFormat, reason))
	}
	for _, commit := range plan.PartialCommits[:min(len(plan.PartialCommits), maxListedCommitCount)] {
		r.Report(fmt.Sprintf("Group %d lacks its part of the commit at %s in the groups %v.",
			commit.LackingGroup, recovery.FormatTimestamp(commit.CommittedAt), commit.Participants))
	}
	if count := len(plan.PartialCommits); count > maxListedCommitCount {
		r.Report(fmt.Sprintf("Further such commits: %d.", count-maxListedCommitCount))
	}
	switch {
	case r.AcceptsPartialTransactions:
	case !plan.IsWholeRegion && len(plan.Refusals) > 0:
		r.Report("Bring the missing nodes back, try --whole-region, or add --accept-partial-transactions.")
	default:
		r.Report("Bring the missing nodes back, restore a backup into a new cluster, or add --accept-partial-transactions.")
	}
}

func (r *Recovery) reportSources(plan *recovery.RegionPlan) {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "table\tsource\tcomplete through")
	for _, layout := range r.layouts {
		for _, source := range r.describeTableSources(plan, layout) {
			fmt.Fprintf(columns, "%s\t%s\n", r.catalog.GetFullName(layout.Table), source)
		}
	}
	columns.Flush()
	for line := range strings.Lines(text.String()) {
		r.Report(strings.TrimSpace(line))
	}
}

// describeTableSources returns the columns "source" and "complete through" for each lost part of a table.
func (r *Recovery) describeTableSources(plan *recovery.RegionPlan, layout *table.Layout) (descriptions []string) {
	for _, part := range r.listParts(plan, layout.Primary()) {
		var description string
		switch {
		case part.AwaitsUnappliedLog():
			description = fmt.Sprintf("the unapplied log on node %d\tunknown until the recovery applies it", part.UnappliedVoter)
		case part.CompleteThrough < r.getBackupTimestamp(layout):
			description = "the backup\t" + r.formatCompleteThrough(r.getBackupTimestamp(layout))
		case part.Kind == recovery.NoSource:
			description = "no copy\tits rows are lost"
		case part.Kind == recovery.EmptyGroup:
			description = "a new group\tit had no rows yet"
		case part.CompleteThrough == 0:
			description = describeSource(part.Source) + "\tit lacks rows that were being moved"
		default:
			description = describeSource(part.Source) + "\t" + r.formatCompleteThrough(part.CompleteThrough)
		}
		descriptions = append(descriptions, description)
	}
	slices.Sort(descriptions)
	return slices.Compact(descriptions)
}
