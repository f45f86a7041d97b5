package main

import (
	"errors"
	"fmt"
	"slices"
)

const maxPrintedViolations = 8

// printReport checks h, and returns an error if it breaks a promise or is too incomplete to show that.
func printReport(h *history) error {
	if len(h.FinalStates) == 0 {
		return errors.New("the history has no final state")
	}
	errs := []error{printOutcomes(h)}
	violations := checkHistory(h)
	for _, p := range promises {
		found := violations[p]
		fmt.Printf("%-24s %d violations\n", p, len(found))
		for _, description := range found[:min(len(found), maxPrintedViolations)] {
			fmt.Println("   ", description)
		}
		if len(found) > 0 {
			errs = append(errs, fmt.Errorf("violated: %s", p))
		}
	}
	return errors.Join(errs...)
}

// printOutcomes returns an error for each shape that never committed.
func printOutcomes(h *history) error {
	counts := map[string]map[string]int{}
	totals := map[outcome]int{}
	readCount := 0
	for _, t := range h.Transactions {
		if counts[t.Shape] == nil {
			counts[t.Shape] = map[string]int{}
		}
		counts[t.Shape][t.SQLState]++
		totals[t.Outcome]++
		readCount += len(t.Reads)
	}
	var errs []error
	for _, s := range slices.Concat(writeShapes, readShapes, []shape{flashSaleShape, {name: probeShape}}) {
		commitCount := counts[s.name][""]
		delete(counts[s.name], "")
		fmt.Printf("%-24s %6d committed, errors %v\n", s.name, commitCount, counts[s.name])
		if commitCount == 0 {
			errs = append(errs, fmt.Errorf("no transaction of shape %q committed", s.name))
		}
	}
	fmt.Printf("\n%d transactions committed, %d failed and %d have an unknown outcome. They read %d values.\n\n",
		totals[committed], totals[failed], totals[unknown], readCount)
	return errors.Join(errs...)
}
